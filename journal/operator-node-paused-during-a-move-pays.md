# A node that was paused during a move of the location paid after a takeover

**Found by** an independent test of [the first read after a start](operator-taken-over-cluster-pays-after-a-start.md). A node was paused, the location was moved, and the ledger was restored from the new one. With 300 ms per request, 4 to 8 payments became final when the old cluster ran again.

**Cause.** The resumed node looked for a takeover in the location of its stale view. The new view did not restart that check.

**Fix.** After a pause, a node admits nothing until a `ReadIndex` has confirmed its view. A view with another location restarts the check, and holds operations from that moment, not from the next tick. An operation that has waited 3 s for either gets `unavailable`.

**Option not taken.** Restarting the check alone would admit operations while the orderers are down, and they would become final once those return.

**Cost.** A move holds operations for one read of the new location, at most 2 s. A node that resumes while no ordering majority is reachable answers `unavailable` instead of accepting operations that cannot yet become final.

**Limits,** by reading. A first read of over 2 s still counts as an outage. A node whose stale view has no location at all holds nothing, and operations from before a node learns of a move in a partition are not recalled.

**Test.** `TestNodeThatWasPausedDuringAMoveChecksTheNewLocation`. The finder's script had no final payment in 4 runs, and 4 in one run without the fix.
