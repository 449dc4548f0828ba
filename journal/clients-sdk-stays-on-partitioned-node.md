# Without discovery, the SDK kept resending to a partitioned node

**Found by** an independent test of the clients.

**Symptom.** A client with `via_proxy` and two endpoints timed out on a payment while one node was cut off and the other worked.

**Cause.** Such a node still answers probes. The SDK chose another node only after a failed call, and this one answered with
`STATUS_UNKNOWN` after 30 s, or refused as `unavailable`.

**Fix.** A client with several endpoints and no discovery gives a node 10 s for an attempt, and resends through the next one unless it gets
an outcome or another kind of refusal.

**Cost.** Such a client resends a transfer that takes over 10 s to become final. Each payment that starts at the partitioned node can wait those 10 s.

**Test.** `TestClientWithoutDiscoveryLeavesANodeThatGivesNoOutcome`.
