# Repairing a shard without a majority

**Problem.** A move ends only when a leader reports that its earlier blocks are ordered, and a shard has one move at a time. A shard that lost its majority in the second phase of a move, or four replicas of five,
[stayed down](shard-stuck-after-a-swap.md) although a complete copy ran. Ending the move without that report lost a final block in 20 of 20 seeds, because a block that only the dead nodes held could still be ordered.

| Option | Verdict |
| --- | --- |
| Mark the shard as under repair, so that the chain refuses its claims and blocks. Copy, swap, and lift the mark | The first design, not built. The mark is a state that someone must lift: if the dead nodes return, or the survivor lacks the tip, the shard stays down for as long as nobody does |
| Swap all dead replicas for empty ones at once, and let them repair themselves | The dead nodes would delete their copies on returning, while the shard has a single one |
| **Copy to learners without any mark. Then one change names the tip, replaces the replicas and ends the epoch** | Chosen. The chain refuses that change if the tip has moved, and excludes every later block with it. Nothing is frozen or deleted before, so a repair that cannot finish costs nothing, and is cancelled when a majority returns |

The change needs a majority of the new replicas at the tip, which is the usual number of copies. Operations that only the dead majority had accepted are reported as dropped.

One function takes the step for `remove`, `rebalance` and the [replacement of dead nodes](dead-nodes.md). A replica counts as failed only if it is both silent and draining, dead or lost, so a slow answer alone ends no epoch.

**What remains.** A block is final once a majority has it, so the last survivor may lack the newest one. The repair then waits and names that block, which only a dead node's disk or the history location can supply. Otherwise the operator can [discard it](lost-blocks.md).

**Tests.** `TestShardThatLosesItsMajorityAfterASwapIsRepaired` was the expected failure, and its model counts the copies of every block after each change. `TestShardWithoutAMajorityIsRepairedByItself`
and `TestRepairWaitsForTheTipAndIsCancelledWhenTheMajorityReturns` run the production code under load.
