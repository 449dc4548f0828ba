# A removed node halted the orderers for an entry that it never exposed

**Found by** an independent reader of [the fix for removed nodes](ordering-removed-node-exposes-lost-block.md), which had caused it, and reproduced in the simulator.

**Symptom.** A node receives its removal late. The next entry is on three orderers, which all stop, and one returns with an old disk. The recovery drops that entry, rightly, since no node
has exposed it. When the removed node reconnects, all five orderers halt with "node-4 has exposed entry 11 of term 2".
It was not reproduced on real processes, where an orderer that has applied `cluster remove` refuses the node's certificate. One with an old disk would still hear it, and wait for that entry.

**Cause.** The stream's entries ended at the removal, but its `Commit` was still the orderer's applied position, which the node stores as its own. No recovery waits for a removed node, so
none keeps that position.

| Option | Verdict |
| --- | --- |
| The orderers ignore a removed node's position | It would miss a fork that has lost what that node did expose |
| They compare only its exposed state | A recovering orderer would still require the position, and before cluster version 4 there is no such state |
| `Commit` is always the removal | A required position must be committed in its own term, and a node drops an update below its fence. After an election neither is certain |
| After an election, `Commit` is the new term's first entry | That entry can be dropped in the same way |
| `Commit` is the removal within its term, and afterwards the oldest position that all orderers have applied in the current term | Chosen |

**Fix.** The last option. A recovery keeps the removal, because it either waits for the node or has learned the configuration from a process with that entry. A position on all five orderers survives two failed disks.
No check for a fork, no message and no file has changed.

**The same mistake elsewhere.** A removed node that had exposed nothing could still download its first snapshot, with a position and blocks after its removal. From cluster version 4 on it is refused.
The notice that entries are compacted also has a `Commit`, but the node does not store it.

**Cost.** If an election comes between a removal and its delivery while an orderer is down, the node does not learn of its removal, like one that is cut off. It then
[blocks a restore](backup-removed-node-blocks-restore.md) until it is stopped.

**Tests.** `TestNodeThatLearnsOfItsRemovalLateCausesNoHalt`, `TestNodeThatLearnsOfItsRemovalInALaterTermCausesNoHalt`, `TestNodeLearnsOfItsRemovalInALaterTermOnceAllOrderersHaveAppliedIt` and
`TestRemovedNodeReceivesNoFirstSnapshot` fail without the fix. `TestRemovedNodeCausesNoHalt` is the control. Removals are not in the Spin model.
