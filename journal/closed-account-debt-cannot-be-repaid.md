# The debt of a closed account could not be repaid

**Found by** a review of the wallet rules.

**Symptom.** A forced debit of 50 from an empty, closed account left a debt. Every payment to it was refused with `account_closed`, also a forced one.

**Cause.** `force` passes the payer's closure, but a leader refuses every closed payee. It knows the closures of other shards, and not their balances.

**Fix.** The node that takes a forced transfer or refund to a closed payee reads that account. If the amount is at most its debt, it sets `RepaysDebt` in the
operation, and the leader admits it. The flag is no part of the request, so a resend gets the recorded outcome after the debt has gone.

| Rejected | Why |
| --- | --- |
| Reject a forced debit of a closed account beyond its balance | It withdraws a promise of `force`, and leaves the existing debts |
| Admit every forced payment to a closed account | A forced refund to a customer who has left would arrive, where it is refused now |

**Cost.** One flag in an operation's encoding, so it needs cluster version 4. Such a payment waits for one read. Concurrent repayments are each compared with
the whole debt, so together they can leave a balance, which a forced transfer moves out.

**Test.** `TestDebtOfAClosedAccountCanBeRepaid`.
