# A repeated key paid any amount to a closed account

**Found by** a review of [the fix for repayments in one batch](repayments-overpay-closed-account.md), and shown with a fake node.

**Symptom.** A batch had a small forced repayment in a linked group that was refused, and then its key again with the amount 1,000,000. The second was admitted against a debt of 50.

**Cause.** One set held the keys on the chain and those earlier in the batch, and a key in it skipped the comparison with the debt. But only a key on the chain cannot run again.

**Fix.** A repetition within the batch skips the comparison only with the same payee and amount. The leader has since [taken over the comparison](repayments-overpay-closed-account.md), and makes it for every operation that it executes.

**Cost.** None for a batch without repeated keys.

**Test.** `TestRepeatedKeyRepaysOnlyWithinTheDebt`.
