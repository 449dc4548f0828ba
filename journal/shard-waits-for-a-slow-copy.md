# A shard waited for a copy that it did not need

**Found by** a review of the tests' history. In seed 9 of `TestSlowSeedsWithSmallChunks` a replica was 29 blocks behind and chose a copy. That took 91 s at one chunk per round trip, while
another replica was down. One request for bodies would have done.

**Cause.** The choice between replay and copy counts blocks, is made once, and a copy suspended all commits.

**Fix.** While the shard has no majority of eligible replicas, the old store replays beside the copy, without acknowledging new bodies. A copy that no longer covers the store is discarded. An estimate
of both durations was not built: it needs the round trip, the bandwidth and the replay's speed, and the race needs none.

**Cost.** Both share the link meanwhile. An empty or damaged replica still needs its whole copy.

**Tests.** `TestShardWithoutAMajorityDoesNotWaitForASlowCopy`. Seeds 9 and 119 were within 90 s after this change alone. A later sweep of 23 seeds found no longer wait.
