# A reclaim was refused although no payment had diverged

**Found by** an independent test of backup.

**How it showed.** After a restored cluster had merely been started, `--reclaim` reported diverged histories.

**Cause.** A cluster orders blocks by itself, for credits in flight and expired holds.

**Fix.** `--reclaim` walks back through the other generation's manifests to one that ends in its own block, and continues that. It fails at the first
client's operation.

**Cost and limits.** It reads each discarded manifest and chunk.

**Tests.** `TestReclaimDiscardsBlocksWithoutClientOperations`. `TestRestoreTakesTheLocationOverOnlyFromASilentCluster` has the refusal.
