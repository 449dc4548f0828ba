# A shard changed its leader although no replica had a prover

**Found by** a review of the tests' history. When all provers paused, a shard could pass through both other replicas and back.

**Cause.** Nodes poll idle provers every 500 ms, so they notice the loss up to that far apart. An advantage of 500 ms was enough for a handover.

**Fix.** A prover's advantage must last 1.2 s. A replica publishes its lack after 0.3 s instead of 1 s, so a real handover takes as long as before.

**Tests.** The election's `handover` file, and `TestLatencyAndBacklogCapReturnAfterASlowdown`, which passed seeds 1 to 12. It first failed once more, by a shard that returned to its preferred leader
35 s after a stall. That one return is allowed now, in place of any four changes.
