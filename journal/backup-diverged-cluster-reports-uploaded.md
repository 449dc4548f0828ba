# A diverged cluster reported its blocks as uploaded

**Found by** an independent test of backup.

**How it showed.** Started from an old copy of its disks, a cluster at height 2 reported "uploaded to height 16", and took payments that no restore had.

**Cause.** The monitor compared only chain IDs and heights.

**Fix.** A node adopts a manifest only once its last block has the chain's hash at that height. A manifest above the node's view is compared after a
`ReadIndex`, so a lagging node raises no alarm. A mismatch fences the cluster. The comparison runs beside the polls, so that an outage of the orderers delays
no answer to a probe.

**Cost and limits.** At most one read of the orderers per node and manifest, plus a `ReadIndex` on a lagging node. A cluster still takes payments until its first
poll has been compared, and while its location is down, since it must start without one.

**Tests.** `TestClusterThatLacksAnUploadedBlockIsFenced`.
