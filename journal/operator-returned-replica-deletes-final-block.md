# A node that was moved out of a shard and back deleted a final block

**Found by** an independent test of the core. Release 1a356d4 has the fault too.

**Symptom.** A node that could not reach the orderers was moved out of an idle shard and back, and both moves succeeded. It then
acknowledged a block. When its links returned, it applied the first move and deleted its store. The leader had lost its disk, so a final block had no copy left.

**Cause.** A move checked only a replica's state and block number. The node reported its old replica, which was still at the idle tip.

**Fix.** A replica counts as having reached the tip only if it also reports a configuration version that includes the move's phase. For the swap, that is the version
read before the polls, so the upload's later changes do not raise it. For the drop, which also precedes the last step of a removal, it is the swap's version.
A call that repeats an attempt used to reuse its observations if the placements were equal. Now they must also have been unchanged in between, because a move can be cancelled and started again.
Replicas of 1a356d4 already report the version. No message or file has changed, but a node of 1a356d4 that serves the admin call still applies the old rule.

Skipping the deletion if the newest view places the shard on the node would not suffice: the drop and the return can arrive in separate updates.

**Cost.** A move of an idle shard now waits for a replica that cannot reach the orderers, as that of a busy shard already did. The command names the node.

**Tests.** `TestMoveWaitsForANodeWithAnOldConfiguration` and `TestRepeatedAttemptObservesARestartedMoveAgain`. On real processes, the second move waited, and finished after the links returned.
