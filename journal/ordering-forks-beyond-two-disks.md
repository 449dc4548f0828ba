# Forks that a reachable process could have prevented

**Found by** a reading of this journal, which admitted them: [orderer-recovery.md](orderer-recovery.md) and [finding-the-orderers.md](finding-the-orderers.md). The first three were then reproduced in the simulator.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| All orderers have old disks, and a node that has exposed more is slow | Five orderers answer each other sooner than the node does | A restarted group waits up to 2 s for every node's position | `TestOrderersWithOldDisksWaitForASlowNode` |
| That node returns after the election | A later term counted as a later position | A starting node, or one that hears of a new term, reports its position. An orderer whose log has passed it without containing it halts | `TestOrderersWithOldDisksHaltWhenANodeWithMoreReturns` |
| A recovery through the nodes does not know a new node | A node only answered | A node reports to each silent orderer every 200 ms | `TestRecoveryThroughTheNodesHearsANodeThatItDoesNotKnow` |
| A restarted orderer hears a peer's predecessor again | The replacement was known only in memory | It is fsynced before the first message to the replacement | `TestRestartedOrdererStillIgnoresAReplacedPeer` |

The Spin case `old-majority` holds in 115,498 states, and `without-node-reports` forks.

**A side effect.** The changed timing made `TestStepOfAllClocksSurvivesFailoversAndRestarts` expose a block 22 ms after its timestamp. A restarted follower took the ledger time from
the leader only on its next tick, and streamed nothing until then. It now takes it with the heartbeat.

**A false halt.** The first version trusted any leader's log. An independent reading found the case of figure 8 in the Raft paper: a
later leader can commit an earlier term's entry that a deposed one lacks. A leader's log now counts only for its own term, or once it has
committed (`TestDeposedLeaderDoesNotHaltForAnEarlierTermsEntry`).

**Cost.** A restart of all orderers takes up to 2 s longer while a node is down.

**What remained:** [a fork below a checkpoint](ordering-fork-after-restart.md), [an unreachable new node](ordering-unreachable-new-node.md) and [a diverged majority](ordering-diverged-majority.md).
