# A cluster that was taken over paid after each start or resumption

**Found by** an independent test of the operator's tools. In 6 of 6 runs, the first requests became final. Backends that retry send exactly those, so the money was spent in both clusters.

**Cause.** The API accepted operations as soon as it had a view, while the fencing needed a poll of the location and a change of the configuration.

**Fix.** After a start, or a gap of over 3 s between its ticks, a node holds operations until a poll that began afterwards has ended. A takeover needs 6 s of silence, so a shorter pause hides none.
A node that knows a cause for fencing accepts nothing, whether or not the chain has it yet. It waits before it refuses, since its knowledge can be a tick older than a reclaim.

**Cost and limits.** The first operations after a start wait for a few requests to the location, or 2 s if that fails: [an outage must stop no payment](backup-unreachable-cluster-is-not-fenced.md).
A location that is slower than that, and a suspend that the monotonic clock does not count, still leave the old window. Operations that a node had accepted before its pause still run.

**Tests.** `TestFenceCheckNeedsAReadSinceTheStartOrPause`, `TestOperationsWaitForTheFirstReadOfTheLocation`. On real processes that were paused during a restore, one run each: release 1a356d4 made 3 of 18 payments final, and this one none.
