# `status` shows no problem for a stalled shard whose leader only a relay reaches (open)

**Found by** an independent test of the shards. With the link to the leader cut and the only prover paused, the shard's `problem` was empty, while the leader's node said that a block was waiting for its proof.
`problems` did list the unreachable node and prover. Before [the relay was considered](status-reports-a-relayed-shard-stuck.md), the shard's problem was "its leader is unreachable", stalled or not.

**Cause.** Only the leader knows of the stall, and its report is not relayed. `describeShardProblem` returns no problem if another replica reaches the leader.

**No fix was attempted.** It needs a new field that carries the leader's problem through that replica. Another node's status shows the problem.

**Test.** `TestKnownBugStatusShowsTheStallOfARelayedShard`.
