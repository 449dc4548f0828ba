# The feed had one event for each refund of a lost payout

**Found by** an independent test of [the inferred payouts](lost-payout-is-refunded-twice.md). Refunds of 100 and 150 in two lost blocks gave two final events with the payment's payer and ID, so a consumer that deduplicates dropped 150.

**Cause.** Each substitute paid for its own refunds, and the feed [merges credits](feed-repeats-recovered-split.md) only within a block. A split's kept credit and a later refund had the same effect.

**Fix.** A recovery has all surviving credits before it builds the first substitute. It sums the refunds of each payment and payee, and the first substitute that refunds the payment or has a credit of it pays those sums.
The payout had run by then, so its payees exist and its escrow is open.

A replay sees one substitute, so it now takes an inferred payout as an input, which only the escrow limits. The audit therefore checks that the refunds up to the end of the loss cover it.
It skips that if the next block is of a new generation, since a restore may have cut the loss short.

| Rejected option | Why |
| --- | --- |
| Merge across blocks in the feed | A consumer may start or resume at any height |
| Give later payouts the refund's ID | The feed would show a payment that nobody has sent, under a key that its payer may use |

The same test judged the simulation's rule for `partly_lost` too wide. It no longer allows that answer for a kept operation, or for the refund of a credit that another shard has kept (`TestModelAllowsPartlyLostOnlyForWhatIsLost`).

**Cost.** A recovery keeps one map entry for each refunded payment. **Tests:** `TestLostPayoutIsInferredInOneSubstitute`, `TestInferredPayoutNeedsRefundsOfItsAmount`, the simulation's `TestLostPayoutPaysForItsKeptRefunds`,
`TestLostBlocksRunbookSettlesLostAccountsAndRefunders`.
