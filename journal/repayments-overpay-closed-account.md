# One batch of forced payments overpaid a closed account

**Found by** an independent test of the wallet rules, on real processes.

**Symptom.** A closed account owed 50. Five forced transfers of 50 in one call were all final, and it held 200.

**Cause.** [Each repayment](closed-account-debt-cannot-be-repaid.md) was compared with the whole debt.

**Fix.** Each admitted repayment lowers the debt for the batch's later ones. The node reads, at the height of the debt, which of them are ordered: counting a
resend again would refuse a valid repayment behind it. A key that [the batch repeats](repeated-key-overpays-closed-account.md) is counted once only with the same payee and amount.

**Still open.** Concurrent batches each see the whole debt, since no payer's shard can read it. A forced transfer moves the excess out.

**Cost.** One more read for a batch with several repayments. A repayment that is then refused or rejected has still lowered the debt for its batch, so a valid one
behind it can get `account_closed`, and must be sent again. The node marks the whole batch before any shard answers, so it cannot know.

**Tests.** `TestRepaymentsOfOneBatchStayWithinTheDebt`, and `TestConcurrentRepaymentsStayWithinTheDebt` as an expected failure.
