# An ended group answered `in_escrow`, and an expired member looked like a cancellation

**Found by** an independent check of groups and holds. Both had been answered with a comment in the schema.

## `in_escrow`

**Cause.** The payer's shard keeps the record of an escrow for ever, and only the coordinator knows its ending. A node that got no answer from the coordinator still gave the reason, which promises that a cancellation returns the money.

**Fix.** A receipt has the reason only if the coordinator has said that it has no record of the member. In practice that is a lookup. A submission that ends between the two steps is plain `STATUS_UNKNOWN`, and is resent as before.

**Rejected.** Keeping the reason for an escrow above the node's height at the start of the call: a node that is behind would take an old escrow for a new one.

**Test.** `TestReceiptIsInEscrowOnlyIfTheCoordinatorFindsTheFinalEscrowOpen`. It replaces a test that expected the reason without the coordinator's answer.

## `KIND_CANCEL`

**Cause.** At the deadline a coordinator has only the member's key and amount, so it records a cancellation.

**Fix.** A lookup that finds such a record reads the member from its payer's shard. That also corrects the lookups of earlier timeouts.

**Still open: the feed** has the event with `KIND_CANCEL`. A response holds whole blocks within 4 MiB, which leaders ensure by weighing each event. A block can time out about 2,000 escrows, and with 64 credits and their texts
those events alone would exceed that. The coordinator does not know their size, so it would have to assume the largest, and return 30 times fewer escrows in a block, or get the weight in a new field of the escrow.

**Test.** `TestLinkedGroupsAcrossShards`, and the history checker's rule for a lookup's transfer.
