# A late reclaim let nodes admit operations before they had read the location again

**Found by** a review of reclaims through an out-of-date node.

**How it showed.** In a simulation, a reclaim was ordered while the location ended in a damaged takeover, as if its node had paused between the check and the proposal and another restore had
followed. The nodes stopped holding operations, although they had yet to find the damage again.

**Cause.** A node [discards what it knows](operator-reclaim-is-fenced-again.md) when it sees a reclaim, unless that is an intact later takeover. It then had no cause for fencing, and no pending check.

**Fix.** A reclaim starts the same check as [a start or a pause](operator-taken-over-cluster-pays-after-a-start.md).

**Cost and limits.** After a reclaim, operations wait for one read of the location, or 2 s if that fails.

**Wrong guess.** A node with an old view cannot start a reclaim: the call first waits for the orderers' current state, and its manifest is a conditional write.

**Test.** `TestLateReclaimAdmitsNoOperationWhileTheCauseOfFencingPersists`.
