# A cluster fenced itself again after a reclaim

**Found by** an independent test of the fixes to backup.

**How it showed.** The operator removed the damaged successor of a probe and ran `set-history --reclaim` at once. It succeeded, and 6 s later the cluster was fenced.

**Cause.** This reclaim writes no manifest, so the result of a node's earlier poll still counted as a cause for fencing. A recorded divergence could be stale likewise.

**Fix.** A node that sees a reclaim discards its state for the location, including the polls in flight, and reads the location anew.
It keeps that state if it has read a takeover that follows the reclaim. A cause that persists fences the cluster again.

**Cost.** One listing per node and reclaim.

**Tests.** `TestReclaimOverrulesEarlierPolls`, `TestOnlyAReclaimOutdatesTheMonitor`.
