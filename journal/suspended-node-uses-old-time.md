# A node used the old ledger time after a suspend

**Found by** a review of the fix for [long stops](expired-things-pay-after-a-long-stop.md).

**How it showed.** In a simulation, a node that had just resumed from a suspend of 5 s was that far behind and reported no lag. An expired token or transfer could have paid.

**Cause.** A node extrapolates ledger time with its monotonic clock, which stands still during a suspend.

**Fix.** `GetMaxLag` adds the suspended time that `CLOCK_BOOTTIME` shows, above 2 s. Heartbeats reduce it only by as much as they advance the node's time, since
the first ones may have waited in a socket. After 10 s the next heartbeat ends it: orderers that were suspended too report their own lag. Adding the suspend to ledger
time itself was considered and not built, as that would put the node ahead of such orderers.

**Cost and limits.** Two system calls per step of a leader and per check of an expiring token, not benchmarked. No real suspend was tested. A node does not
pass this lag to restarting orderers.

**Tests.** `TestNodeNoticesItsSuspendBeforeTheNextHeartbeat`, `TestStaleHeartbeatsDoNotEndTheLagOfASuspend`.
