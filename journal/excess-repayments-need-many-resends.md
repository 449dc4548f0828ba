# Each excess repayment in a batch costs a resend (open)

**Found by** an independent test of [the fix for repayments](repayments-overpay-closed-account.md), on real processes. That fix caused it.

**Symptom.** One payer sent two repayments of the whole debt to each of 30 closed accounts, in pairs. After 30 s, 19 of 61 operations were still unknown. With the duplicates
at the end of the batch, it took 0.8 s.

**Cause.** After a refused repayment, a forward [runs nothing more of its payer](lost-refusal-reorders-batch.md). A withheld repayment does not lower the debt, so its
duplicate passes admission and is withheld too. Each forward settles one pair, and the router's resends are up to 1.6 s apart.

| Option, not built | Why not |
| --- | --- |
| Count withheld repayments against the debt | One may be rejected later, and the refusal of the next was then wrong |
| Withhold nothing | If the refusal is lost and the debt rises, the resend runs after the payer's later operations |
| Reject the excess in execution | Exact, but it ends the ID, where the manual promises that a payment to a closed account is refused |
| The router resends as soon as a forward has ended | It would work. It needs a reply that marks the end, and the work still grows with the square of the pairs |

The fix that caused it stays, since it removed a wrong answer and this costs only time.

**Test.** `TestManyExcessRepaymentsNeedOneResend`, an expected failure.
