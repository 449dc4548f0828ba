# A copy of a paused orderer forked the chain

**Found by** a review of [the guard against copies](duplicate-identity.md), whose test showed only that two instances can be heard. The fork was then reproduced in the simulator:
a copy recovers while its original is paused, and a partition gives each of them two peers and a node. Both sides made a different block final at height 2.

**Cause.** The resumed original still counted as recovered, although its copy had acknowledged entries since. Its peers took it for yet another restart.

**First attempt.** Each orderer remembered the last 64 replaced incarnations of each peer, in memory, and refused them. That failed when the peer that knew was not in contact with the original:
a third orderer, which had never heard the copy, collected the votes of both. Passing those lists on would not have sufficed, since a peer that has heard only the copy does not know whom it replaced.

**Fix**, from cluster version 4 on. The starts of an orderer are numbered, and a lower number is replaced.

- A start chooses a number above any that it knows for its name. If it hears of a higher one during its recovery, it chooses again and repeats the recovery. If it hears of one later, it restarts its member.
- Every message between orderers carries the highest known number of each orderer. Orderers and nodes fsync these numbers before they reply to a recovery.
  Nodes get them [only after an orderer has replied](ordering-refused-replacement-stops-a-bare-majority.md).
- A recovery through the orderers is heard by three others, so every majority with the original has one that knows. Its vote needs its current nonce, which reaches a candidate only together with the number.
- A recovery through the nodes starts a term range, and that term reaches the other orderers only together with the number. A node confirms no read in an earlier range.
- A node counts no read reply whose sender has a lower number than another reply of that round reports.

The number starts from the wall clock, which matters only for liveness: it usually exceeds a number that a crashed start has sent to processes that are unreachable now. An orderer that has run since version 3 has the number 0.

**Written and removed.** The first version also discarded a replaced incarnation's counted vote, pending reads and recovery replies. None is needed. The nonce covers the vote. A leader has either replied to the copy's recovery or
been deposed by it. And a recovery's second round tells the original before it can reply again.

**Cost.** About 42 bytes in each message between orderers and each read reply, and one fsync on each orderer and node for each start of an orderer. Not benchmarked.
An original and a copy that both run keep replacing each other while a process connects them, so that name may not vote until one of them stops.

**What remains.** A copy and a failed disk together can still fork the chain in a partition: one of the three orderers that know of the copy must lose its disk, and recover through the original and nodes that never heard the copy.
This follows from the rules and has no test. The numbers are not in the Spin model.

**What no fix can cover.** A copy of a running virtual machine has the same memory too, including its incarnation. With two peers on each side of a partition, each side sees exactly what it would
see if the other two orderers were down, and must then continue. Likewise, a peer that hears only one instance sees what it would see after a move of the disk, which must work.
So `TestOnlyOneInstanceOfAnOrdererIsHeardAcrossAPartition` cannot pass without an identity in hardware that no copy includes.

**Tests.** `TestCopyOfAPausedOrdererDoesNotForkTheChain` passed with the first attempt. These failed with it: `TestOriginalThatReachesNoPeerOfItsCopyDoesNotForkTheChain`, `TestOriginalDoesNotConfirmAStaleRead`,
`TestCopyThatRecoversThroughTheNodesDoesNotForkTheChain` and `TestOriginalRecoversAgainAfterEveryPeerOfItsCopyHasRestarted`. `TestRandomFaultsWithACopy` found a stale read in 1 of 60 seeds with it, and nothing in 720 with the numbers.
`TestOrdererWithAnEmptyDiskAndAnEarlierClockReplacesItsPreviousStart` checks liveness. The fork itself was not reproduced on real processes.
