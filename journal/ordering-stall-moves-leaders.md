# Healthy shard leaders resigned while the orderers committed nothing

**Found by** an independent test of the shards. With packets above 1,400 bytes dropped between the orderers for 22 s, the shard leaders resigned, no successor's claim was ordered,
and submissions ended as unknown instead of refused.

**Cause.** The [fix for lost proposals](leader-without-proposals.md) took heartbeats as proof that the orderers work. Its journal had accepted the handover as a cost, and overlooked that a claim needs the same stalled log.

**Fix.** After a proposal has timed out, the leader probes the log with an epoch claim that every release refuses. It is small, and bypasses the bulk connection. The stall counts only up to the last probe
that was applied, and a probe that times out resets it. The log is applied in order, so an applied probe shows that the earlier proposal has not entered it.
Progress of other shards would be no substitute: the affected shard may be the only active one.

**Cost.** At most one small log entry per 300 ms and shard, while its proposals time out.

**Measured.** The finder's script: the same leaders and epochs, and no unknown outcome. A leader whose own proposals are lost is still replaced: three batches were final in 9 s. Slow disks on all orderers were not run.

**Test.** `TestOrderersThatCommitNothingMoveNoShardLeader`.
