# No command rewrote a damaged state or index table in the location

**Found by** a review of [the check before expiry](backup-expiry-misses-damaged-objects.md). One such object stopped the expiry for good, so the disks filled.

**Fix.** An export depends only on the blocks. `backup --repair` therefore installs the previous snapshot of the damaged shard in a temporary directory, re-executes that shard's blocks from the
location with the restore's code, and exports again. The objects get their old names, so no manifest or configuration changes. The orderers' states are replayed likewise. It goes from the oldest snapshot
to the newest, and continues after a failure.

| Option not taken | Why |
| --- | --- |
| Export from a replica's files | A replica has only its newest state, and may have trimmed the entries. It needs a new call and peer message, and so cluster version 4 |
| Write a new snapshot without the damaged one | The index of expired heights exists only in the earlier snapshots |

**Wrong guess.** Exports seemed equal across releases. On real processes of 1a356d4 the repair failed, because this release also indexes a copy of each operation that binds a unique reference. A second attempt omits those.

**Measured.** Real processes, 2 shards, 20,000 accounts, 55 s at 3,000 transfers/s, 28 snapshots: with `shards/` and `chain/` deleted, the command took 5 s and all 344 objects of `shards/` had their old bytes.

**Cost and limits.** `--repair` now reads every snapshot, and the chunks of a snapshot once per damaged shard. It cannot write an object in `snapshots/`, or a table whose chunks are lost. Nor can it
reproduce a table in which each of the two releases has indexed such an operation, which takes a snapshot across the upgrade. It then fails and names the object. Those limits were read, not run, except the lost chunk.

**Tests.** `TestRepairWritesStatesAndIndexTablesAgain`, `TestRepairContinuesAfterASnapshotWhoseBlocksAreLost`, `TestClusterRecoversFromLostManifestsStatesAndIndexTables`, and with `-all`
`TestRepairReproducesTheIndexTablesOfThePreviousRelease`.
