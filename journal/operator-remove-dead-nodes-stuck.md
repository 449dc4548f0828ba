# Removing two dead replicas never ended if one had led the shard

**Found by** an independent test of the operator's tools.

**Symptom.** With a shard's leader and one follower dead, `cluster drain` of the leader waited for ever. Both `cluster remove`
commands repeated "has not yet handed over its leadership", while the third replica and the learner stood at the tip.

**Cause.** The plan moved the first draining replica first, and the leader is normally first in the list. A leader is swapped out only
after an election, the election needs a majority, and only a swap could restore that. A move was never planned again.

**Fix.** A shard's draining followers move before its other replicas. A move that has started out of that order is
cancelled in its copy phase, where the learner counts in no majority, and planned again. The report suggested changing `Outgoing` in
place, but the learner was chosen for the leader's zone. `drain` of an unreachable node returns, and names the shards, if they have no majority to elect another leader.

The test's model had hidden this: its elections needed no majority, and chose draining replicas. It now has both rules.
With them it caught my first fix, which only postponed the leader: a move that merely balanced the live replica could start first, and then waited for ever for a majority.

**Cost.** A cancelled move may repeat a copy. Only what the admin service proposes has changed, not how the chain validates it.

**Test.** `TestLeaderLeavesAfterTheOtherDrainingReplicas`, case "dead majority".
