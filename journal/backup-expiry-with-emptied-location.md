# An idle cluster expired history into an emptied location

**Found by** an independent test of backup.

**How it showed.** After the directory was deleted, the cold height rose and the orderers deleted the only chain records.

**Cause.** A poll read only the next manifest, whose absence meant "unchanged". Expiry relied on a read-back that could be days old.

**Fix.** An idle poll reads the known manifest again every 2 s. Before each rise of the cold height, the uploader reads the verified manifest, the
pages, the last byte of each chunk that would expire, and a byte of the snapshot, its chain state and each shard's descriptor. Reading only the manifest
would miss a lifecycle rule that deletes old chunks.

**Cost and limits.** One small request per expiring chunk, and one per idle node every 2 s. Chunk contents, index tables and state objects are not read again:
`backup --verify` does that.

**Tests.** `TestIdleClusterExpiresNothingThatTheLocationHasLost`, `TestIdleClusterReportsAnEmptiedLocation`.
