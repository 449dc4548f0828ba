# A copy of a paused orderer forked the chain

**Found by** a review of [the guard against copies](duplicate-identity.md), whose test showed only that two instances can be heard. The fork was then reproduced in the simulator:
a copy recovers while its original is paused, and a partition gives each of them two peers and a node. Both sides made a different block final at height 2.

**Cause.** The resumed original still counted as recovered, although its copy had acknowledged entries since. Its peers took it for yet another restart.

**Partial fix.** From cluster version 4 on, an orderer remembers the last 64 replaced incarnations of each peer. It drops their messages and tells them so, and such an orderer recovers again.
A copy that recovers through the orderers is heard by three others, so every majority with the original has one that knows. `TestCopyOfAPausedOrdererDoesNotForkTheChain` shows it.

**Cost.** If a dead process's first message arrives after its successor's, the successor recovers once more.

**Where the attempt fails.** The peer that knows need not be in contact with the original: a third orderer that never heard the copy can collect the votes of both.
`TestOriginalThatReachesNoPeerOfItsCopyDoesNotForkTheChain` is that expected failure. Closing it needs the replaced incarnations in every vote, acknowledgement and read reply, on the orderers' disks, and on
the nodes, since a recovery through them involves only two peers. That was not built.

**What no fix can cover.** A copy of a running virtual machine has the same memory too, including its incarnation. With two peers on each side of a partition, each side sees exactly what it would
see if the other two orderers were down, and must then continue. Likewise, a peer that hears only one instance sees what it would see after a move of the disk, which must work.
So `TestOnlyOneInstanceOfAnOrdererIsHeardAcrossAPartition` cannot pass without an identity in hardware that no copy includes.

No real processes were tried for this case.
