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

The number starts from the wall clock, which matters only for liveness: it usually exceeds a number that a crashed start has sent to processes that are unreachable now.

**Written and removed.** The first version also discarded a replaced incarnation's counted vote, pending reads and recovery replies. None is needed. The nonce covers the vote. A leader has either replied to the copy's recovery or
been deposed by it. And a recovery's second round tells the original before it can reply again.

**Cost.** About 42 bytes in each message between orderers and each read reply, and one fsync on each orderer and node for each start of an orderer. Not benchmarked.
An original and a copy that both run keep replacing each other while a process connects them, so that name may not vote until one of them stops.

**Tests.** `TestCopyOfAPausedOrdererDoesNotForkTheChain` passed with the first attempt. These failed with it: `TestOriginalThatReachesNoPeerOfItsCopyDoesNotForkTheChain`, `TestOriginalDoesNotConfirmAStaleRead`,
`TestCopyThatRecoversThroughTheNodesDoesNotForkTheChain` and `TestOriginalRecoversAgainAfterEveryPeerOfItsCopyHasRestarted`. `TestRandomFaultsWithACopy` found a stale read in 1 of 60 seeds with it, and nothing in 720 with the numbers.
`TestOrdererWithAnEmptyDiskAndAnEarlierClockReplacesItsPreviousStart` checks liveness. The fork itself was not reproduced on real processes.

## A copy and a lost disk

This page used to list that case as a remainder without a test, and it was about to be filed as impossible with the copy of a memory. That was a wrong guess.

**Reproduced** at the first attempt, by `TestCopyAndALostDiskDoNotForkTheChain`. The copy A' recovers through B, C and D while it reaches no node. D loses its disk, and recovers through
the original A, E and every node, in a new term range. One node that is fenced in that range, but has received nothing of it, then raises the term of A', B and C. Both majorities made a block final at height 2.

**Why it can be fixed.** Of D's three sources, only the nodes lack B and C. That source hears every node, so it suffices that one node has the number of A'. And A' knows whether one has.

| Option | Result |
| --- | --- |
| A recovery ends only once a node has stored the number | Not built. An orderer could not rejoin while all nodes are down or cut off from it |
| No orderer enters a term range on a node's word | Not built. A recovery that is abandoned after it has fenced a node would cut that node off, and B could still pass the term on |
| A recovered orderer sends its number to the nodes every 500 ms until one confirms it, and notes that node's range. It recovers again instead of entering a later range that may have begun without the number | Built. It needs no new field, so nodes of 34da23f take part |

**That fix was incomplete.** It let A' enter the range in which its own recovery ended. If the reply of C to the last round is late, A' still holds the reply that D sent before it lost its disk.
The fenced node raises the term of A' meanwhile, so the recovery ends in the new range, and the chain forked as before (`isSearchDelayed` in the same test). A search now asks again if its result is in a range that it
did not know when the round began. Discarding the replies of replaced incarnations was not built: it relies on D's new number arriving with the term.

**Cost.** An orderer that has heard no node since its start recovers once more after another's recovery through the nodes. The three random tests and `TestRandomFaultsWithACopy`, which now also loses one disk,
pass 40 seeds each. The numbers are not in the Spin model. If the node with the number loses its disk too, that is a third failure.

## What no fix can cover

A copy of a running virtual machine has the same memory too, including its incarnation and its number. Put A, B and C on one side of a partition, and A', D and E on the other, each with a node.
Each side receives exactly the messages that it would receive if there were no copy and the other two orderers were down. The chain must survive that, so both sides continue, and they order different blocks.

Only state that no copy includes could tell the two apart, such as a key in hardware. A timeout cannot: the copy may be started with the original's clock, and clocks must not decide safety. A quorum of four would, but then two lost orderers stop the chain.
Starting such a copy is a deliberate act, so this is in the README's Limits. `TestPeerThatKnowsNoOtherInstanceHearsAnOrderer` shows the premise: a peer that hears only one instance sees what it would see after a move of the disk, which must work.
