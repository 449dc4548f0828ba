# Two ways in which a fork went unnoticed

**Found by** a review of what remained of [the check of stream requests](ordering-running-node-follows-a-later-term.md) and of [the leader spans](ordering-fork-of-config-changes.md). Neither has shown on real processes.
The fork itself needs three old disks, and no rule can prevent it.

**An election between two requests.** A follower that cannot yet tell a lost position from its own lag accepted the subscription. If it then entered a later term, it sent entries before the next request, and their
position replaced the one that proves the fork. A subscription now keeps its position and the term of its check. In another term the orderer sends only if its own log has that position, and otherwise waits for the next request, which it checks.

Always waiting would add up to 50 ms to each failover. Halting on the stored position was rejected, since that may be a second old. `TestSubscriptionOfAnEarlierTermGetsNoEntryThatReplacesItsPosition` shows it.

**More than 4,096 changes of the leader.** The oldest spans were dropped, and a node's entry before the kept ones was not compared. A dropped span is now folded into the last index of its incarnation. That suffices, because a log
that has lost an entry continues only under new incarnations.

Keeping every span would grow each checkpoint by about 15 bytes for each election, without a bound while leaders flap. The summary grows by about 12 bytes for each restart of an orderer that then leads, and only after the first 4,096 spans.
Dropping only the spans that every node has passed would need each orderer to store every node's position. `TestLostEntryIsDetectedAfterAnyNumberOfLeaders` shows it.

**What remains.** Spans that the previous release has dropped stay unknown, and a checkpoint that it writes has no summary. Neither can cause a halt.
