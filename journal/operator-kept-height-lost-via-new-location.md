# A kept height was reported as lost after a backup to a new location

**Found by** an independent test of the operator's tools.

**How it showed.** A restored cluster that had ordered no block was backed up to a new location. After a restore from that, a read with its height and generation failed with "was lost in a restore".

**Cause.** [Only a takeover](backup-kept-height-reported-lost.md) recorded a generation that no block names, and the new location had seen none.

**Fix.** While no block names the cluster's generation, every writer records that it shares all blocks so far. That needs no new field, and is also true of a backup that was interrupted.

**Cost and limits.** None in time. After two restores in a row without any block, a new location knows only the second, so the first one's heights are still refused.

**Test.** `TestHeightsOfAGenerationWithoutBlocksAreKeptInANewLocation`.
