# A recovery lost what only a new node had exposed

**Found by** the work on [forks beyond two disks](ordering-forks-beyond-two-disks.md), in the simulator. Three orderers committed a node's addition and a block, which only that node exposed.
It and two of them stopped, and the third returned with an old disk. The rest asked every node that they knew, and continued without the block.

**Cause.** A node could expose blocks before anything outside that majority knew that it existed.

**Fix**, from cluster version 4 on. No running process can know of such a node, so the recovery cannot wait for it: the node must wait instead. It gets its first snapshot only once

- another node, which has exposed something before, has fsynced a configuration at or after the last addition, or
- all orderers have applied that addition, or the nodes are those of the first checkpoint. Otherwise a restored cluster could never start.

An orderer writes its commit index after an addition, so that it knows the node after a restart too.

A restarted node cannot name the nodes that it has seen. It stores a hash of their names, and a recovery through the nodes waits while a node reports a later configuration with another hash.
Comparing only versions was rejected: after any configuration change, a power loss with one orderer down could then stop the cluster.

**Cost.** A node with an empty disk waits for one more round trip and retry, and for ever while every other node and an orderer are down. If all processes lose power just after a change of the nodes,
before any surviving orderer has stored its commit index, they need the fifth orderer.

An orderer still reported an applied addition [one fsync early](ordering-addition-reported-before-its-fsync.md).

**Tests.** `TestRecoveryThroughTheNodesWaitsForAnUnreachableNewNode`, `TestRecoveryWaitsForANewNodeThatOnlyARestartedNodeHasSeen` and `TestNewNodeNeedsAnotherNodeOrAllOrderers`.
The Spin case `new-node` holds in 13,881 states, and `without-node-admission` forks. The model has only the first condition, and no restart of a node.
