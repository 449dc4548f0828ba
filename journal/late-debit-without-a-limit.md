# A late debit counted although no limit applied to it

An independent model of the wallet rules found it, with [880 violations](outside-check-of-wallet-rules.md#a-daily-sum-above-the-models). The model and the schema's comment then took the product's rule.

**Symptom.** An account has paid 950 under a daily limit of 1,000. Its profile removes the limit, and a payment of 900 executes before midnight and is ordered after it. The limit returns, and the account pays 1. `dailyDebits` is 901, and a payment of 500 is rejected.

**Cause.** The leader sums late debits from ordered bodies, which did not say whether a limit had counted a debit. The cap at the ended sum hides that only if the sum is 0. Removing a profile's limit cannot clear the sums of its accounts.

**Fix.** From block format 6, a debit has the resolved field `uncounted_limits` if its payer has a sum but no limit of that kind, and the late sums skip it. A payer without a sum needs no mark, because the cap is then exact.

| Option | Result |
| --- | --- |
| Mark every counted debit | Each payment of a limited account would need details |
| **Mark the uncounted debits of payers with a sum** | Chosen. Only an account whose profile has lost a limit pays for it, with a tagged field in each debit until the limit returns. Other debits pay two comparisons, which were not measured |

The earlier objection was that a day's statement could exceed the limit. That already holds for any debit before a limit is set.
A debit that the substitute of a lost block recovers has no mark, and can still count.

**Tests.** `TestLateDebitWithoutALimitDoesNotCount` replaces the test that asserted the wrong sum. `TestLateDebitCountsOnlyAgainstTheLimitThatApplied` separates the day from the month. The simulation's model has the manual's rule again.
