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

The feed does the same from block format 6 on, so that nodes of both releases send the same events. A block with timeouts then needs their payers' shards.

**Limit.** A response of the feed holds whole blocks within 4 MiB, and a block can time out about 2,000 escrows of up to 64 credits each. The feed replaces timeouts in order while the block's events stay within that weight, and leaves
the rest as `KIND_CANCEL`. A plain transfer weighs no more than its timeout, so it is always replaced. To avoid the rest, a coordinator would have to assume the largest member, and return 30 times fewer escrows in a block.

**Tests.** `TestLinkedGroupsAcrossShards`, `TestTimeoutsBecomeTheirMembersWithinTheWeightOfAResponse`, and the history checker's rule for a lookup's transfer.
