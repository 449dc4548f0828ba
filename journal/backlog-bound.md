# The backlog passed its bound

**Found by** the first run of 64 shards with 3 s proofs on separate machines. After a node's loss of power, `historycheck` reported "shard 9 has 50 unordered blocks, expected at most 49". The manual gave no number for P6.

**Cause.** The cap on blocks was a sum of independent terms. It began at those of two proof times plus 25, which is 49 at 3 s. A busy shard, free provers and the share of the pool each raised the cap on weight, and every 4,096 of that
added a block: up to 119 at 3 s and 142 at 0.2 s. Only the term for slow machines was limited to 49. Free provers permitted further blocks of any weight for two measured proof times, so proofs of over 6 s let light blocks pass 49.

The first guess, that the slowdown raised the base cap, was wrong: it raises only the caps on age and weight.

A prover keeps the last 64 jobs of a shard for its next leader, and that number also assumed 49.

| Option | Why not |
| --- | --- |
| State 142, and let the checkers allow it | It loosens two checkers, and the provers would have to keep 142 jobs a shard |
| 49 for light blocks only | Two bounds, and `status` shows no weight by which a user could tell them apart |
| **49 for every shard (chosen)** | |

**Cost,** by calculation. One shard can have a weight of 401,000 in flight instead of 590,000. With 0.6 s from seal to order that is 670,000 operations and credits a second, above [the limit of its loop](one-busy-shard.md). With proofs that take
5.4 s it is 73,000 a second instead of 107,000. A quiet shard refuses once its oldest block has waited 12.25 s, where the cap on age would allow up to 21 s.

**The checkers are unchanged.** `historycheck` also expects a stricter cap while no read is slow: 26 blocks at 0.2 s. A shard that fills over 100,000 a second may exceed that, within the bound.

**Tests.** `TestBacklogOfLightBlocksStaysWithinItsBound`, which was an expected failure, and `TestBusyShardHasTheSameBound`.
