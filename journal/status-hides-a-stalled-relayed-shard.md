# `status` showed no problem for a stalled shard whose leader only a relay reaches

**Found by** an independent test of the shards. With the link to the leader cut and the only prover paused, the shard's `problem` was empty, while the leader's node said that a block was waiting for its proof.
`problems` did list the unreachable node and prover. Before [the relay was considered](status-reports-a-relayed-shard-stuck.md), the shard's problem was "its leader is unreachable", stalled or not.

**Cause.** Only the leader knows of the stall, and its report is not relayed. `describeShardProblem` returned no problem if another replica reached the leader.

**Fix.** From cluster version 4 on, a leader's heartbeats carry its problem, which it updates on each tick. A replica that reaches the leader repeats it in its report, and `status` shows it as the shard's problem.

**Rejected.** Relaying the report request: it needs a second round within the poll's timeout, and the other users of the reports would take the leader's node for reachable.

**Cost.** One line of text in each heartbeat for each shard whose leader has a problem, and nothing otherwise. Such a node still shows 0 unordered blocks for that shard.

**Tests.** `TestStatusShowsTheStallOfARelayedShard`, `TestRelayedShardHasTheProblemOfItsLeader`.
