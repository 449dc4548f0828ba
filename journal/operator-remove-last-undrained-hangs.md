# Removing a live leader hung if the other replicas were drained

**Found by** an independent test of the operator's tools.

**Symptom.** In a move to new machines, with two of three old nodes drained, `cluster remove` of the third waited for ever for its handover.

**Cause.** A draining replica is no successor, and the plan moved the leader first.

**Fix.** That of [the removal of dead nodes](operator-remove-dead-nodes-stuck.md): the leader moves last, when a new replica can take
over. Refusing the command, as `drain` does, would also have ended the hang, but the removal is legitimate and can complete.

**Test.** `TestLeaderLeavesAfterTheOtherDrainingReplicas`, case "drained followers".
