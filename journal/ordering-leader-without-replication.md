# A leader that exchanged only heartbeats was never replaced

**Found by** an independent test of the ordering layer, which dropped the leader's outgoing packets above 1,400 bytes. At most one batch was final in 40 s.

**Cause.** Every leadership rule looked at heartbeats, which are small and have their own connection. Nothing checked that entries were committed.

**Fix.** A leader steps down after 3 s, or 8 estimated commits, in which either

- it has uncommitted entries and its commit index stands still, or
- it receives no run, although two followers report in their heartbeats that they keep forwarding some. That is the same fault in the other direction.

A handover cannot work, since the successor would have to receive the log. The orderer declares that it cannot lead for 10 s, doubling to 80 s, or its longer
log would win again; `status` names it meanwhile. It steps down only if a majority of the others can lead, so a fault of all links moves the leadership at most twice in that time.

**Cost.** One heartbeat field, sent from cluster version 4 on. Before that, only the outgoing direction is detected.

**Test.** `TestLeaderThatLosesLargeMessagesIsReplaced` fails in both directions without the fix. On real processes, 10 batches were final in 11 s.
