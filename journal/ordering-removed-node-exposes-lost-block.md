# A recovery lost a block that only a removed node had exposed

**Found by** a review of [the same fault for a new node](ordering-unreachable-new-node.md), and reproduced in the simulator. Three orderers committed a block that reached only a node which was being removed.
Two of them stopped, and the third returned with an old disk. It recovered through the remaining nodes, and the chain continued with another block at that height.

**Causes.** The review suspected one: the removed node's open stream went on, although no recovery waited for it any more. Working out the fix showed a second, for a block *before* the removal.
The recovering orderer took the list of nodes from a peer's reply, but the position only from those nodes, none of which had seen the removal. That peer then stopped before the election.

**Fix.** A node's stream ends with the entry that removes it, and it gets no further snapshot. If none of the nodes has exposed the configuration that a recovery has taken from a reply, the required position includes that reply's.
No message or file changes. Before cluster version 4, nodes report no exposed state: the position is then always included, and a removed node can still get a snapshot until its connection closes.

**Cost.** In the second case the chain waits for that peer, or for another that has its log.

**A wrong guess.** The first test of the open stream passed without a fix, because the removal was on the same three orderers as the block, so the recovery waited for them anyway. The removal must have reached a fourth.

**Tests.** `TestRecoveryLosesNoBlockThatFollowsTheRemovalOfItsOnlyNode` and `TestRecoveryLosesNoBlockThatPrecedesTheRemovalOfItsOnlyNode`. Removals are not in the Spin model, and no real processes were tried.
