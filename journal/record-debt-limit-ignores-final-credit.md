# A debt limit that ignored a final credit

**Found by** an independent check of recorded requests. On a shard near its debt limit, an account with an overdraft received 100 from
another shard. After the final receipt it paid 100, and got `exceeds_debt_limit`.

**Cause.** The leader consumed all earlier credits only before an operation that lacked funds. An overdraft counts as funds, so the debit
ran on the old balance. Captures never waited.

**Fix.** `DependsOnNewCredits` also holds if the debits of an operation or group, captures included, could take the shard's debt above its
limit. That covers a credit to another debtor too.

**Cost.** One round trip to the orderers before such a rejection, and a second read of the payer's account before each debit.

**Test.** `TestDebtLimitCountsTheCreditsBeforeTheRequest`.
