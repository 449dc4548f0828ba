# A running node that found a fork exited, and the orderers continued

**Found by** an independent test of the ordering chain, on real processes, in 3 of 3 runs. A node was paused, and all other processes returned on old disks and used the same term again.
The resumed node exited with "the orderers' chain differs". New transfers became final on the fork until that node was restarted.

**Cause.** A running node reports its chain hash only to an orderer that has no leader, is behind, or is in another term. On an invalid update it stopped without a report.
The tests of [the earlier fix](ordering-fork-after-restart.md) all restarted the node, and a starting node always reports.

**Fix.** The node drops all further messages of the orderers, reports to each of them, repeats that every 200 ms, and exits after 1 s. The orderers compare as for any report, so they halt only on their own evidence.
The node also records an update's position only after the validation. Before, the invalid update's position would have replaced the one that proves the fork.

The immediate exit had a second job: it discarded updates that waited for their fsync, which can include the first part of the invalid one. The node now discards them explicitly.

**Cost.** The node exits 1 s later. No message or file changes.

**What remains.** If no report arrives within that second, the orderers halt only when the node restarts. Before cluster version 4 a report has no chain hash, so it cannot prove a fork within one term.

**Test.** `TestRunningNodeHaltsAForkInTheSameTerm`, also with the first report to each orderer lost. On real processes the finder's case stopped the payments in 3 of 3 runs.
