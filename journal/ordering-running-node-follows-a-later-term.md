# A resumed node followed a fork of a later term

**Found by** an independent test of the ordering chain, once, on real processes. Orderers on old disks had elected a leader without a paused node. The resumed node accepted their stream, and its shard leader
panicked at a block that it had "neither sealed nor adopted". The orderers halted in that run.

**Cause.** A subscription named only a log index, and the node checks only that the events apply to its view. They do if the fork has lost no block, but for example an epoch. The node's report of its position
followed a heartbeat, and so raced with the stream. If the update came first, its position replaced the one that proves the fork, and no orderer ever halted.

**A wrong guess.** The node recorded the position before it validated the update, which looked like the cause. That order is [corrected too](ordering-running-node-exits-on-a-fork.md), but this update passes the validation.

**Fix**, from cluster version 4 on. Each request for the stream carries the node's position. An orderer in a later term checks it as it checks a report, and halts before it sends anything.

**Cost.** About 10 bytes in each request, of which a node sends 20 per second. Not benchmarked.

An orderer could still enter a later term [between two requests](ordering-two-missed-fork-detections.md).

**Test.** `TestRunningNodeDoesNotFollowAForkOfALaterTerm`.
