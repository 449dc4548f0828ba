# Each excess repayment in a batch costs a resend

**Found by** an independent test of [the fix for repayments](repayments-overpay-closed-account.md), on real processes. That fix caused it. Cluster version 5 [rejects the excess](recorded-failures.md) instead.

**Symptom.** One payer sent two repayments of the whole debt to each of 30 closed accounts, in pairs. After 30 s, 19 of 61 operations were still unknown. With the duplicates
at the end of the batch, it took 0.8 s.

**Cause.** After a refused repayment, a forward [runs nothing more of its payer](lost-refusal-reorders-batch.md). A withheld repayment does not lower the debt, so its
duplicate passes admission and is withheld too. Each forward settles one pair, and the router's resends are up to 1.6 s apart.

| Option, not built | Why not |
| --- | --- |
| Count withheld repayments against the debt | One may be rejected later, and the refusal of the next was then wrong |
| Withhold nothing | If the refusal is lost and the debt rises, the resend runs after the payer's later operations |
| Reject the excess in execution | Exact, but it ends the ID, where the manual promises that a payment to a closed account is refused |

**Fix.** From cluster version 4 on, the leader's last reply to a forward with withheld operations has `needs_resend`. The router then resends at once, and does not
lengthen its retry delay. It does so only if that forward has answered an operation, so lost replies cannot cause a loop. It is the same resend that the timer would send,
so the order is as safe as before. A router that does not know the field uses its timer. The batch above now takes 0.5 s, and one with an unknown payee saves 200 ms.

**What remains.** Each pair still takes a forward with all the remaining operations, so the work grows with the square of the pairs. Of 4,000 pairs in one batch, 2,743 were decided
in 30 s, with the whole cluster on four cores. No leader can do with fewer forwards: the second pair's refusal needs its first repayment to have run, and that needs the first refusal to have arrived.

**Tests.** `TestBatchWithManyExcessRepaymentsEnds` on real processes, `TestResendIsRequestedAfterTheLastDecisionFromVersion4` and
`TestWithheldOperationsAreResentAtOnceOnlyAfterAnAnswer`. `TestManyExcessRepaymentsNeedOneResend` is an expected failure for the remainder.
