# A snapshot replaced the last source of a chain record

**Found by** seed 1160 of `TestRandomFaultsInVersion4`, the only failure in 210 extra seeds. All five orderers waited for ever for the same chain records, so none answered a query of the chain.
A directed test showed the same on the code before that day's changes.

**Cause.** Three orderers committed a block. One lost power before it had stored the record or the commit index, so it had only the log entry. The other two sent snapshots to the rest, and lost their disks before the records were copied.
The first then returned, and needed a snapshot too. That deleted its unapplied entries, among them the last copy of the block's header and proof. Two failed disks must not lose anything.

**Fix.** Before it installs a snapshot, an orderer commits the entries of its log that the snapshot's list of terms includes, and applies all committed ones. Their records are [synced before the snapshot](ordering-backfill-not-durable.md), and peers can copy them.
An entry with the same index and term is the same entry, so this commits nothing that is not committed already.

**Cost.** A snapshot waits until those entries are applied, in steps of 25 ms.

**What remains.** Snapshots list their terms only from cluster version 4 on. Before that, only the entries that the orderer already knows as committed are applied.

**Test.** `TestChainRecordSurvivesTwoLostDisksWhileTheOthersCopyTheChain`. No real processes were tried.
