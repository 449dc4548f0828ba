# A removed node that still ran blocked every restore

**Found by** a review of the restore's probes.

**How it showed.** On real processes, node-4 was removed and left running, and all other processes were killed. `restore` failed with "a live cluster of this ledger answers". No money was at risk.

**Cause.** The node refuses every call, but neither `/healthz` nor the answer to a probe looked at its membership.

**Fix.** A node that its own configuration lacks does not report itself as writable, answers no probe and writes no manifest. The same run then restored the ledger.

**Limits.** A node that has not learned of its removal cannot be told from one that is cut off, so it must still answer. Stop it.
`TestKnownBugNodeThatHasMissedItsRemovalBlocksARestore` is the expected failure.

**Tests.** `TestRemovedNodeAnswersNoProbe`, `TestRemovedNodeDoesNotCountAsALiveClusterForARestore`.
