# A leader whose proposals did not reach the orderers kept its shard

**Found by** an independent test of the core. With its packets above 1,400 bytes to the orderers dropped, the shard refused every payment for as long as that lasted.

**Cause.** Health and latency come from small messages. A proposal that timed out was only proposed again.

**Fix.** The time since a proposal timed out counts as a stall, while the orderers are healthy and none of the shard's blocks is ordered. A proposal times out only after 2 s without progress for the whole node, so busy orderers
that still answer move nothing.

**Measured.** The finder's script: three batches were final in 8 s, against none in 60 s. The first fix also moved leaders when the orderers ordered nothing: see [ordering-stall-moves-leaders.md](ordering-stall-moves-leaders.md).

**Tests.** `TestLeaderIsReplacedOnlyIfItsOwnLinksLoseLargeMessages`, `TestOrderingOutageMovesNoShardLeader`.
