# A new daily limit that counted earlier debits

**Found by** an independent test of the wallet rules. On one day: a limit of 1,000, a payment of 900, the limit's removal, a new limit of
500. A payment of 1 then got `exceeds_debit_limit`, although a limit counts from when it is set.

**Cause.** Removing a limit left its sum and day in the account.

**Fix.** From block format 4 on, both are cleared when a limit is removed, and when one is set on an account that has none. The second
case clears what an earlier format left. A change of an existing limit keeps the sum.

**Cost.** The rule changes state roots, so it takes effect with `finish-upgrade`.

**Test.** `TestNewDailyLimitCountsNoEarlierDebit`, which also pins format 3. All three reference models of the tests had the same mistake, and are corrected.
