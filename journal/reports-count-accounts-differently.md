# `export`, `totals` and `audit` gave different account counts

**Found by** an independent run of a wallet's daily controls. After one diversion the export had 9 accounts, `totals` 8, and the audit said that 8 balances sum to a supply of 8,000, although they summed to 7,700.

**Cause.** The export lists an overflow or escrow account while it has a balance. Its row looked like a user's treasury account, and only the export counted it.

**Fix.** All three count users' accounts. `export` and `audit` name the system accounts separately, and the export has the column `system`. Leaving those rows out would break the export's sum.

**Test.** `TestReportsCountSystemAccountsSeparately`.
