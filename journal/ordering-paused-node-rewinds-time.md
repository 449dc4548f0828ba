# A paused node set ledger time back

**Found by** an independent test of ordering. It paused the nodes for 18 s while all orderers restarted. Ledger time then lagged by 18 s
for 15 minutes, and an expired transfer and an expired token both paid.

**Cause.** A node stored each heartbeat's time as if it had just been sent. Heartbeats that had waited in a socket overwrote a correct
extrapolation, and restarted orderers prefer a node's time to their wall clocks.

**Fix.** A delay can only make a report too low. `Sample.MergeReport` takes a higher report at once, but lets a lower one only slow
the estimate to half speed, and counts at most 100 ms between two reports for that.

| Option, considered but not built | Why not |
| --- | --- |
| Never lower the estimate | A fast monotonic clock, or ledger time at half speed, would leave the node ahead for good |
| Permit half of all elapsed time | A pause of 6 s would still revive a token for 3 s |
| Bound each heartbeat's age with an echo | It changes the messages, and would not help beside orderers of the previous release |

**Cost.** A node whose estimate is ahead, as after a suspend of all orderers, returns at half speed instead of at once.

**What remains.** While the chain has a lead, ledger time may really have run at half speed during the pause, so a report may lower the
estimate by half the pause, up to the lead. That concerns only expiries that the wall clocks have not reached.

**Test.** `TestHeartbeatsThatWaitedOutANodePauseDoNotLowerLedgerTime` had a lag of 18.3 s before the fix, and requires at most 100 ms.
