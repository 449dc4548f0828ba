# The debt of a closed account could not be repaid

**Found by** a review of the wallet rules.

**Symptom.** A forced debit of 50 from an empty, closed account left a debt. Every payment to it was refused with `account_closed`, also a forced one.

**Cause.** `force` passes the payer's closure, but a leader refuses every closed payee. It knows the closures of other shards, and not their balances.

**Fix.** A leader admits a forced transfer or refund of at most the debt of a closed payee on its own shard. At first the node read the debt of any shard's payee and set a flag in the
operation, which [could overpay](repayments-overpay-closed-account.md).

| Rejected | Why |
| --- | --- |
| Reject a forced debit of a closed account beyond its balance | It withdraws a promise of `force`, and leaves the existing debts |
| Admit every forced payment to a closed account | A forced refund to a customer who has left would arrive, where it is refused now |

**Cost.** It needs cluster version 4, and money from another shard needs two transfers.

**Test.** `TestDebtOfAClosedAccountCanBeRepaid`.
