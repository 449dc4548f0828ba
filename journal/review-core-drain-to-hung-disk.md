# A draining leader that kept resigning for a hung replica

**Found by** a review of [the handover to slower replicas](shard-full-leader-keeps-shard.md). One follower was draining and the other's fsync hung.
Draining the leader then stopped the shard: no final payment in 32 s, and about three elections a second.

**Cause.** A leader that must leave accepted a successor of any latency, also one that had just failed to claim. It claimed the shard again and resigned at once.

**Fix.** Unless it is stopping, the leader skips a slower replica that has not learned of the current epoch, is in the backoff of a failed claim or a
demotion, or is hung: its latency is above 1 s and far above a majority's. Payments continued throughout the same 32 s, also with an fsync of 5 s.

**Cost.** Without another successor, the drain waits, and a leader with a nearly full disk refuses payments, until that replica recovers and its backoff of 5 to 80 s ends.

**Test.** The last three shards of `testdata/handover` in the election's `TestScenarios`.
