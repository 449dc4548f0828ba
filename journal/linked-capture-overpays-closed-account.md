# A linked capture and repayment overpaid a closed account

**Found by** an independent test of [the fix for repayments](repayments-overpay-closed-account.md), on real processes.

**Symptom.** A closed account owed 50, and an earlier hold of 50 was still open for it. One linked group captured the hold and forced a transfer of 50. Both were final, and
the account held 50. In the other direction, a repayment was refused although an earlier member of its group had raised the debt.

**Cause.** A group is admitted before any member runs. The leader subtracted the earlier members whose field `To` was the closed account. A capture names its payee through the
hold or its credits, and a debit names it as the payer.

**Fix.** `ComputeDebtAfter` applies the earlier members' payments to a copy of the account, with the functions that execution uses. It assumes that they succeed, since otherwise
the whole group is rejected. Execution is unchanged.

**Not changed.** A member whose ID conflicts is counted too. A repayment behind it can therefore be refused instead of rejected, which leaves its ID unused and moves nothing.

**Tests.** `TestRepaymentCountsACaptureOfItsGroup`, `TestRepaymentCountsAForcedDebitOfItsGroup`.
