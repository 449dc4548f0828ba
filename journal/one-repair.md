# One repair: derived objects are replaced, and a loss is recorded

**Problem.** `backup --repair` had to write each damaged object again under its old name, since manifests, snapshots and the chain's configuration referred to that hash. So it searched
for a page's exact children, guessed how many copies of references an earlier release had put into a table, and needed a block that recorded a snapshot. Each guess had a case in which it failed, and
three known issues listed them. A lost expired chunk stopped the writer, so nothing after it could get a new name. And a cluster whose location was gone could never have a backup again, because
`set-history` required the expired history.

## Design

Only chunks and the origin are irreplaceable. `backup.Repair` has three steps, with or without a cluster:

1. **Blocks** (`location.Repair`). It reads every chunk in order and checks the hash chain. For a damaged chunk or page it lists those heights and takes any chunk that fits, cutting it if need be.
   It asks the cluster for the rest, and records what has expired there as a lost span. It then writes the pages and the orderers' state from that list.
2. **Snapshots** (`store.ReplaceSnapshot`). From the last intact snapshot on, it keeps each export's tables, or re-executes its blocks, or lists a lost span. The result is one snapshot.
3. **One manifest** names all of it. The verifier records that manifest and its snapshot in one change of the configuration. The command needs no admin call, so a repair without a cluster is the same code, and
   a cluster that starts later switches by itself.

Equal blocks still export to equal objects, so most repairs end with the old names and write no manifest. That is now an outcome and not a requirement.

`set-history --discard-lost-history` writes the manifest that a repair of an empty location would: one lost span, the orderers' state and a snapshot without objects.

| Question | Option | Verdict |
| --- | --- | --- |
| The orderers' state after a loss | Rebuild it from the surviving blocks | Impossible: credits in flight may come from lost blocks |
| | **Download it from an orderer** | Chosen. It is above the manifest's height, so the writer checks the blocks up to it by their hash chain alone |
| A shard's state after a loss | A new call that exports into the command's location | A second export path, and the replicas write only to their own location |
| | **Mark the snapshot incomplete** | Chosen. The next ordinary round completes it, at once, and nothing expires until then |
| A chunk that a lost range separates from the hash chain | Walk back from the head only | It would discard everything below the first loss that no intact page lists |
| | **Its generation** | Chosen. A generation uploads only final blocks, and the chain state's lineage says which heights each one has. The old rule knew only the last restore |
| Who reads the repair back | The verifier | It would read all chunks again, days at the peak, since changed pages hide what it has seen |
| | **The command** | Chosen |
| Consent to a loss | A flag | Recording deletes nothing, and a later repair undoes it once the chunk is back. The first run exits 1 instead. Only `set-history` has a flag, since a missing mount looks like a loss |

## What can be known about a lost range

A replica keeps the ID entries of random, derived and future-dated IDs for ever, and drops those of UUIDv7s that are dated before the cold height. So:

- The first export after a loss uploads the kept entries as the lost span's table. Without that, a restored cluster could accept no random ID and no unique reference ever again. A snapshot that lacks them cannot be installed.
- A kept entry shows that an ID was used, and its record is gone. It is refused, and never runs again.
- For a UUIDv7 that is dated before the lost span's key limit, nothing shows whether it was used. It is refused for good, even if it is new or became final above the range.
- If only chunks are lost and the tables are intact, only the IDs that point into those chunks are refused.

The answer is `unavailable` or `STATUS_UNKNOWN`, as in an outage, because the chunks may come back. The feed and the lists of blocks say `data_loss`, since the SDK resumes a feed after `unavailable` for ever.

## What failed, and wrong guesses

- The replacement first had the height of the newest snapshot that could be read. With the newest one gone, that was below the cold height, the verifier could not record it, and the command reported success.
  It now has the head's height in that case, and the command checks the switch.
- With all descriptors gone, a shard's whole history was re-executed as one export. The snapshots' own block numbers now divide it as before.
- A new snapshot first needed `finish-upgrade`, which itself can need the damaged table. A snapshot without lost spans has the old format, so the switch now works in version 4 too.
- A lost span first claimed every key. A [state-only copy](state-first-copies.md) inherits those ranges, and would have refused every new ID.
- The load test expected every receipt above the lost height. With a retention of 1 s, payments whose IDs were dated before the cold height became final above it, and one that was still open could never end.
  That is the third rule above. Looking past a lost span once an ID's own record is found elsewhere would narrow it, and is not built.

**What stays.** The uploader's rewind and the nodes' search for the chunks of damaged manifests (`rewind.go`, `rebuild.go`) remain. They need no operator, and cost minutes of history where a repair reads all of it.

**Not measured:** a repair of a large location. It reads eight chunks at a time, and one shard's tables at a time.

**Tests.** `TestRepairPassesALostChunkUnderLoad` and `TestNewLocationStartsAboveLostHistoryUnderLoad` on real processes. `TestRepairedLocationRestoresOrNamesItsLoss` draws the damage.
