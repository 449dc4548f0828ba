# A reopened store that ended its node

**Found by** a review of [the reopening after read errors](shard-transient-read-error-stops-shard.md). One shard's log and directory gave EIO for 5 s on all
nodes. A node then exited, with its other shards.

**Cause.** The store was opened again during the outage. Only failed reads of files count as damage, so the failed listing of the directory stopped the process.

**Fix.** While a store is closed for damage, an I/O error in any step of opening it counts as damage too, so the replica tries again after 2 s. That includes
the writes of the opening: the next one recovers from them as it does after a crash.

**Limits.** A directory that cannot be listed when the process starts still ends it, as does a failed write to an open store or to the copy of a peer's.

**Test.** `TestShardReturnsAfterReadErrorsOnAllReplicas`, whose two directory cases end a node without the fix.
