# An idle cluster expired history into an emptied location

**Found by** an independent test of backup.

**How it showed.** After the directory was deleted, the cold height rose and the orderers deleted the only chain records.

**Cause.** A poll read only the next manifest, whose absence meant "unchanged". Expiry relied on a read-back that could be days old.

**Fix.** An idle poll reads the known manifest again every 2 s. Before each rise of the cold height, the uploader reads the verified manifest, the
pages, the last byte of each chunk that would expire, and a byte of the snapshot and its chain state. Reading only the manifest
would miss a lifecycle rule that deletes old chunks. The first fix read only a byte of each shard's descriptor, and so missed lost index tables and state objects.
The uploader now follows the descriptors, and reads the last byte of each index table and a byte of each state object for the expiring heights.

**Cost and limits.** One small request per expiring chunk, and one per idle node every 2 s. Each step also reads a few descriptors per shard, and makes one small request
per table and state object. That missed changed bytes, so the check [now reads whole objects](backup-expiry-misses-damaged-objects.md).

**Tests.** `TestExpiryWaitsForLostShardObjects`, `TestIdleClusterExpiresNothingThatTheLocationHasLost`, `TestIdleClusterReportsAnEmptiedLocation`.
