# A lost payout was repaid by its refund and by its escrow

**Found by** an independent check of the runbook. A remote member paid 500, the merchant refunded it, and the coordinator lost both blocks. The payer ended 500 richer. The runbook's payment under a new ID restored the balances, but could be refunded in full again.

**Cause.** The refund's credit survives, because the payer is on another shard. The payout's credit was local, so it is lost, and the substitutes left the escrow open. Its deadline returned all of it.

**Fix.** A kept refund of a payment whose escrow is still open proves that the payout ran, and paid at least that amount. From format 6 on, the substitute pays that amount from the escrow to the refunder, as a recovered split (`block.NewInferredPayout`).
The ID then answers `partly_lost`, the report lists the credit, and the deadline returns only the rest. A new payment of the rest can be refunded only up to the rest.

| Rejected option | Why |
| --- | --- |
| Pay the whole escrow to the refunder | An escrow's record does not say whether its member is a transfer or a split |
| Debit the escrow for the refund, without an operation | The statements of both accounts would not add up |

**What remains.** A split's refunder [can get more than its credit](refunder-takes-other-credits.md). If the refunder's shard and the coordinator are two different lost shards, the escrow is still returned whole.
A substitute whose payouts exceed a block's weight is refused.

**Cost.** None outside a recovery. **Tests:** `TestRefundOfALostPayoutIsNotReturnedAgain`, the simulation's `TestLostPayoutPaysForItsKeptRefunds`, `TestLostBlocksRunbookRestoresEveryBalance`.
