# After lost history, a shard with empty disks was never rebuilt

**Found by** an independent test of the operator's tools.

**How it showed.** All replicas of a short shard started empty, and stayed `catching_up` for good, although the location had a complete snapshot and every later block: 3 of 3 runs. Nothing named the cause.

**Cause.** The snapshot was installed only if it was over 2,048 blocks ahead. Otherwise the replica replayed from block 1, which was lost.

**Fix.** A lost range between the store's tip and the snapshot selects the snapshot, whatever the distance. The replica's problem now includes the location's error.
The installation's own request for an expiry needed [another fix](expiry-stops-at-lost-history.md).

**Cost.** The range may have had no block of this shard. The history then expires up to the snapshot without need. Waiting for a failed read was rejected, since the error's type does not survive the index's reads.

**Tests.** `TestEmptyShardIsRebuiltFromASnapshotAboveLostHistory` and `TestEmptyShardReportsAnUnreadableLocation`.
