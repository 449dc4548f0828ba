# A passing read error that stopped a shard

**Found by** an independent test of the shards. Reads of the block log failed with EIO on all three nodes for one second, during one lookup. Every
replica then waited for a peer's copy until a restart, although no file was damaged.

**Cause.** An I/O error counts as damage and closes the store, and the router takes the same read to the next replica. Only a copy ended that state.

**Fix.** While no peer can supply a copy, a store that an I/O error has closed is opened again every 2 s, as a restart would do. A wrong checksum still keeps it closed.

The files are not verified first. That could take hours, and would keep a shard down whose replicas each have one bad sector. Each read verifies its own checksums.

**Cost.** A lasting bad sector is forgotten until the next read of it, or the next scrub.

**Test.** `TestShardReturnsAfterReadErrorsOnAllReplicas`.
