# Replacing dead nodes without an operator

**Problem.** A node that stayed dead left its shards with two copies until someone ran `cluster remove`, so the next failure stopped them.
[The moves](replica-moves.md) were already stateless steps that any node can take. What was missing was someone to take them, and a rule for when.

The options were compared on paper, and only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Who acts | The ordering leader | It sees no replica, and a node that it hears may be cut off from all others |
| | The leader of shard 0 | That shard may be the one without a majority |
| | Every node | Each must hear every other, but above 12 nodes heartbeats pass only between those that share a shard. Polls by all would be quadratic |
| | **The first node that reaches the chain** | Chosen. Its poll, one message a second to each node, also keeps the others passive. A change of that node restarts the timeouts, which only delays a move |
| When a node is silent | It does not answer the poll | One broken link would move its replicas, and it would then poll and move the first node's |
| | **No node that answers hears it either** | Chosen. `TestNothingMovesByItself` has that link |
| What moves | Mark it draining, and rebalance | That also moves the replicas of a node that an operator has drained for maintenance, evens out all others, and forgets who set the mark |
| | **A state of its own, and only that node's replicas** | Chosen. The planner treats a dead node as a draining one, so `rebalance` does not move replicas back to it |
| A node that returns | Finish all moves | Wastes copies |
| | **Cancel those that have not swapped** | Chosen. The others end as usual, and `rebalance` evens the nodes out |

**Why a third.** One zone of three is exactly a third, and its replicas cannot move anyway, since another zone would then hold a majority. More than that is likelier a partition than
a loss. The limit also keeps two nodes from undoing each other's marks: of two groups that reach the orderers but not each other, at most one is large enough to act.

**Equal placements prove nothing,** since a move may have been cancelled and started again while its replicas were asked. The admin service knows that from its index of changes. An automatic move
instead records the version that started it, which also tells it from the moves of a command.

**Tests.** `test/simulation/dead_nodes_test.go` runs the production code under load. `TestSuccessorOfADeadNode` has the zones.
