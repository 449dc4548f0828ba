# A shard that loses its majority in phase 2 of a move was not repaired

**Found by** an independent test of the core, which recorded clients under faults.

**Symptom.** With one replica dead, `cluster remove` of another swapped a new node in and waited. Then the leader died. Two complete copies ran, but `drain` and
`remove` of the dead nodes repeated "the leader has not yet reported that its earlier blocks are ordered", and the shard paid nothing (3 of 3). With four of five replicas dead,
the repair's own first swap leads to the same state (2 of 2). Nothing is lost. Release 1a356d4 cannot make this repair either.

**Cause.** A move keeps its outgoing node until a leader reports that the blocks from before the swap are ordered. A shard has one move at a time.
An election needs a majority, and only a second move could restore it.

**Failed attempt.** End the move without that report, if the leader is draining and silent and every other replica has reached the tip. That ended the hang in the admin service's model.
But a block that only the leader and the outgoing node hold can still be ordered afterwards. With the leader killed right after the swap, the model found such a block with its only copy on the dead node
in 20 of 20 seeds, against 0 of 20 without the change. That trades a hang for a final transfer, so it was dropped.

**Not built.** A safe fix must first end the leader's epoch without an election, or let a shard have two learners. Either changes the chain's validation and the model of adoption.

**To avoid it,** drain dead nodes before any other change. To recover, start a dead node, or an empty process under its name, which the finder verified.

**Since fixed** by [a repair that ends the epoch](shard-repair.md).
