# A file system's checksum error that ended the node at every start

**Found by** an independent test of the core. Reads of one shard's log failed with EBADMSG or EUCLEAN, as ext4 and XFS report damaged metadata.
The whole node exited at each start.

**Cause.** Only EIO, a missing file and a short file counted as damage. Any other read error stops the process.

**Fix.** Both codes now count as EIO, for replicas and orderers. It costs nothing.

**Test.** `TestDamagedMetadataCountsAsAnIOError`.
