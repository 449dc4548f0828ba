# A shard without its cold IDs refused every new ID after another loss

**Found by** an independent test of the restore.

**How it showed.** A shard was restored with `--discard-lost-history`, and later lost its location. After `set-history --discard-lost-history`, every new UUIDv7 was `STATUS_UNKNOWN`, for good.

**Cause.** The new lost span has all keys until a replica exports the IDs that it keeps. [Such a shard](restore-lost-id-table.md) keeps none, and skipped that step.

**Fix.** Its export limits the lost spans to the key ranges of the spans in its own manifest. It does not adopt an incomplete snapshot, which would overwrite those ranges first.

| Option | Verdict |
| --- | --- |
| Bound the span by the time of its last block | Rejected. The resend of an ID that is dated ahead would pay again |
| Keep the IDs that are dated ahead on such a shard's disks | Not done. A store has one key limit, and the random IDs lie above those |

**What remains.** If one of that shard's cold IDs is dated in the future, the second loss makes it refuse new UUIDv7s until that date (`TestKnownBugFutureIDBlocksNoNewIDAfterASecondLoss`). It also refuses nearly all random IDs.

**Cost.** None for payments.

**Test.** `TestStoreWithoutColdIDsRefusesNoLaterIDAfterAnotherLoss`.
