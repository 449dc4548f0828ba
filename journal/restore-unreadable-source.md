# One unreadable file or directory ended a restore

**Found by** an independent test of the operator's tools, which injected EIO.

**How it showed.** A bad sector in one chunk, or in one shard's directory on one of eight disks, ended the restore although other sources had every block.

**Cause.** The listing of a store did not count EIO as damage, and a location's failed read never does, so that an outage records no loss.

**Fix.** The restore passes such a store with a warning, and takes the blocks of such a chunk from the disks. If they lack them, the refusal has the I/O error. Counting EIO as damage everywhere was rejected: a repair would record a loss during an outage of NFS.

**Test.** `TestUnreadableChunkAndStoreAreCoveredByAnotherSource`.
