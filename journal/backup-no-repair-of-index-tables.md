# No command rewrote a damaged state or index table in the location

**Found by** a review of [the check before expiry](backup-expiry-misses-damaged-objects.md). One such object stopped the expiry for good, so the disks filled.

**Fix.** An export depends only on the blocks. `backup --repair` therefore installs the previous snapshot of the damaged shard in a temporary directory, re-executes that shard's blocks from the
location with the restore's code, and exports again. The objects get their old names, so no manifest or configuration changes. The orderers' states are replayed likewise. It goes from the oldest snapshot
to the newest, and continues after a failure.

| Option not taken | Why |
| --- | --- |
| Export from a replica's files | A replica has only its newest state, and may have trimmed the entries. It needs a new call and peer message, and so cluster version 4 |
| Write a new snapshot without the damaged one | The index of expired heights exists only in the earlier snapshots |

**Wrong guess.** Exports seemed equal across releases. On real processes of 1a356d4 the repair failed, because this release also indexes a copy of each operation that binds a unique reference. A later attempt omits those.

**Second gap.** An independent test of the location showed on real processes that the snapshot across the upgrade has both kinds of block, so neither attempt matched and expiry stopped. The boundary is the
exporting replica's last flush on 1a356d4, which nothing records. But the snapshot's descriptor has the table's number of entries. The repair now omits as many of the first copies as its first
export has in excess, which costs one more replay. The first version of the test had no flush before the upgrade, so the store indexed the old block again and the repair passed.

**Measured.** Real processes, 2 shards, 20,000 accounts, 55 s at 3,000 transfers/s, 28 snapshots: with `shards/` and `chain/` deleted, the command took 5 s and all 344 objects of `shards/` had their old bytes.

**Cost and limits.** `--repair` now reads every snapshot, and the chunks of a snapshot once per damaged shard. Objects in `snapshots/` have [a repair of their own](backup-no-repair-of-snapshot-objects.md). It cannot write a table whose chunks are lost. Nor can it
reproduce a table in which 1a356d4 has indexed such an operation after this release did, which takes a rollback. By the code, the table across the upgrade also fails if its descriptor is
lost too, or if that snapshot is the one in 16 that summarizes its tables. It then fails and names the object.

| Open case | What stops, by the code | Expected failure |
| --- | --- | --- |
| Such an index table | If its heights are still local, expiry stops before them, so the disks fill. Otherwise the calls that need the table are refused | `TestKnownBugRepairCannotWriteAnIndexTableAcrossARollback` |

The only documented remedy is to put the object back from the store's own replica. That repair was not built.
It would need one replay for each combination of blocks at which the release may have changed.

**Tests.** `TestRepairWritesStatesAndIndexTablesAgain`, `TestRepairWritesAnIndexTableAcrossTheUpgrade`, `TestRepairContinuesAfterASnapshotWhoseBlocksAreLost`, `TestClusterRecoversFromLostManifestsStatesAndIndexTables`, and with `-all`
`TestRepairReproducesTheIndexTablesOfThePreviousRelease`.

**Later.** [One repair](one-repair.md) has replaced this code and its expected failures. It gives a table a new name.
