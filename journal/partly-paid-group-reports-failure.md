# Resends after lost blocks were rejected, although their payments had run

**Found by** the tests of the runbook, and at first only documented. The lost members of a partly kept group answered `linked_operation_failed` or `expired`, which say that nothing was paid. The refund of a split's lost credit was rejected as `payment_not_found`.

**Cause.** The shard judged each request by its own key, although a related key showed the loss.

**Fix.** A resend has the whole group, so one recovered member shows that the group has run. The others are refused as `partly_lost`, and their local IDs get no record. The node used to turn that refusal of a remote member into `unknown`, and now reports it.
A refund with nothing left to refund reads its payment's record, and is refused as `partly_lost` if that is. Neither changes a format.

The first version also returned an open escrow at once, with a rejection of its member. Seed 333 of `TestDiscardingIsRepeatedAfterACrashAtAnyStep` showed that a refused request had then left a record. The deadline now returns it.

Marking linked credits was rejected: it adds bytes to every group's credits, and still names no lost member.

**What remains.** A lookup has one key and no group, so it shows a remote member whose escrow was returned as rejected.

**Cost.** One more read of the index for a refund that would be rejected, or whose payment is not committed yet.
**Tests:** `TestGroupWithARecoveredMemberReportsNoFailure`, `TestPartlyLostPayoutIsReported`, `TestLostBlocksRunbookRestoresEveryBalance`. The simulation's model now accepts `partly_lost` for exactly these two relations too.
