# `backup --repair` stopped at the first damaged chunk of expired history

**Found by** an independent test of backup, by reading the code.

**How it showed.** In a unit test, the chunks of heights 2, 4, 5 and 7 were damaged, and the nodes held the blocks from 5 on. The repair failed at height 2 and left 5 and 7 damaged. Such chunks stop expiry.

**Cause.** The repair replays the chain from the genesis, so it cannot pass a missing block.

**Fix.** It then reads the later chunks, and rewrites each damaged one whose blocks encode to the hash in its name. That needs no replay and no manifest. It goes backward and stops at the first
block that the cluster cannot read, so that it does not wait for a timeout for each expired chunk. The command still fails, and names the chunk.

**Limit.** After such a gap, it skips a chunk that an earlier release encoded differently, and all that follows a damaged page.

**Test.** `TestRepairContinuesAfterADamagedExpiredChunk`.
