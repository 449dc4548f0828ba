# A fork went on while the node that proved it had no link to the leader

**Found by** an independent test of recorded requests, on real processes. All orderers returned on old disks and used a term again. The node that had exposed 100 more transfers
reached the four followers, but not the leader. 15 s later new transfers still became final.

**Cause.** Within one term, a follower cannot tell a position beyond its log from its own lag. Only the leader can, and nothing passed the position on to it. A running node did not even report it to a follower.

**Fix**, from cluster version 4 on. An orderer keeps the newest position beyond its log from any report, snapshot request or stream request, and puts it in its heartbeats until its log reaches it.
The leader of that term halts if its own log is shorter. A leader checks a stream request likewise, so a busy fork no longer delays the halt.

The first version let every orderer check such a position in any term. That could halt a healthy cluster: a stream request has a position that the node has not fsynced yet, and after that node's crash a recovery
may rightly supersede it. The leader of the position's own term always has it.

**Cost.** About 20 bytes in the heartbeats of a follower that lags behind a node. Not benchmarked.

**Test.** `TestNodeWithoutALinkToTheLeaderHaltsAFork`. With that first version, the finder's script ended with no further final transfer, once with a paused and once with a restarted node.
