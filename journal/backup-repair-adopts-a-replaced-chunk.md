# A repair adopted an unlisted chunk from before a restore, and failed on every run

**Found by** an independent test of [the repair of a page with its chunks](backup-page-lost-with-its-chunk.md).

**Symptom.** An old cluster had died between a chunk and its manifest. The restored one then lost the page and its own chunk at those heights. `backup --repair` exited 1,
and named the next, intact chunk as damaged (2 of 2). It committed nothing.

**Cause.** A chunk of an earlier generation was omitted only if a surviving chunk of a later one overlapped or preceded it.

**Fix.** It is also omitted if it ends above the height at which the location's owner was restored.

A review of that fix found that the manifest had only a lower bound of the height if the cluster was restored from another location. The repair would then have omitted
intact chunks between the two. The writer now records the exact height once a block names it (`TestUploadAcrossARestoreRecordsItsHeight`).

**Still open.** The same after a further restore. The manifest has the height of each restore, but not whether a reclaim has overruled it, and to trust such a height would omit
the only copy of expired blocks. Removing the unlisted chunk lets the repair pass.

**Tests.** `TestChunkAboveTheOwnersRestoreIsNotRecovered`, and `TestKnownBugChunkAboveAnEarlierRestoreIsNotRecovered` as an expected failure.

**Later.** [One repair](one-repair.md) has replaced this code and its expected failures. It knows every restore of the lineage.
