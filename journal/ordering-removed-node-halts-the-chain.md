# A removed node can halt the orderers for an entry that it never exposed (open)

**Found by** an independent reader of [the fix for removed nodes](ordering-removed-node-exposes-lost-block.md), and reproduced in the simulator.

**Symptom.** A node receives its removal late. The next entry is on three orderers, which all stop, and one returns with an old disk. The recovery drops that entry, rightly, since no node
has exposed it. When the removed node reconnects, all five orderers halt with "node-4 has exposed entry 11 of term 2".

**Cause.** The stream's entries end at the removal, but its `Commit` is still the orderer's applied position, which the node stores as its own. No recovery waits for a removed node, so
none keeps that position.

**Not tried.** A `Commit` that ends at the removal is not enough: a position must be committed in its own term, and a node drops an update below its fence. Ignoring a removed
node's position would miss a fork that has lost what it did expose.

**Tests.** `TestNodeThatLearnsOfItsRemovalLateCausesNoHalt`, an expected failure, and its control `TestRemovedNodeCausesNoHalt`.
