# `backup --repair` could not write an object in `snapshots/`

**Found by** a review of [the repair of states and index tables](backup-no-repair-of-index-tables.md).

**How it showed.** After the loss of one such object, `--verify` and `--repair` failed for good. By the code, the repair also omitted the snapshots up to its successor, and a restore to before that replayed from the genesis.

**Wrong guess.** The object has each shard's block number, which nothing else seemed to record. But a read-back puts the whole message into the cluster's configuration, and the next block records that.

**Fix.** The repair reads the blocks after the height in the object's name until a configuration has that snapshot or a later one. It writes the message again, and the hash in the name checks it. No format changes.

**Measured.** Real processes, 2 shards, 200 transfers/s and a retention of 3 s, with the oldest 4 of 8 objects deleted. `--repair --verify` failed before the fix. With it, the command wrote all four and passed, on this release and on 1a356d4, one run each.

**Cost.** For each damaged object, one more read of the chunks between its height and its read-back.

**Still open.** No block records a snapshot if the ledger was idle for as long as that was the newest verified one. While it still is the newest, any operation and another `--repair` write it. Otherwise only the store's
own replica has it. The repair also needs those chunks intact. Left to try: return the configuration's snapshot from `GetBackupSettings` for the newest one, and search the descriptors in `shards/` for the combination
with the name's hash for an older one.

**Tests.** `TestRepairWritesSnapshotObjectsAgain`, and `TestKnownBugRepairCannotWriteASnapshotThatNoBlockRecords` as an expected failure.

**Later.** [One repair](one-repair.md) has replaced this code and its expected failures. It writes a new snapshot.
