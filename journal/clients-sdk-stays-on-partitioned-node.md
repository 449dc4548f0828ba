# The SDK kept resending to a partitioned node

**Found by** an independent test of the clients.

**Symptom.** A client with `via_proxy` and two endpoints timed out on a payment while one node was cut off and the other worked.

**Cause.** Such a node still answers probes. The SDK chose another node only after a failed call, and this one answered with
`STATUS_UNKNOWN` after 30 s, or refused as `unavailable`.

**Fix.** A client that knows several nodes gives one that does not lead the shard 10 s for an attempt, and resends through another unless it gets
an outcome or another kind of refusal.

**Failed attempt.** The first fix covered only clients without discovery. One with discovery also sends its first payment to the node that answers first.

The second had a fixed limit. An independent review showed that a unary batch whose upload took 16 s then never got a receipt, so the limit is
now at least twice the submission's age (`TestSecondAttemptGetsTwiceTheTimeOfAFirstThatTimedOut`).

**Cost.** The client resends a forwarded transfer that takes over 10 s to become final. Each payment that starts at the partitioned node can wait those 10 s.

**Test.** `TestClientWithoutDiscoveryLeavesANodeThatGivesNoOutcome`.
