# The import guessed what a file meant

Opening balances are permanent. Three independent tests found five ways in which the import, or a later use of its references, took a guess.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The row `300,Dr` became 300 spendable, and `account_type` was dropped, so no profile applied | Unknown columns were ignored unless a list of names and word patterns matched | Any value in an unknown column fails, unless `--ignore-column` names it |
| With `--scale 2`, `2500.00` became 25.00 | A fraction of zeros was accepted, and the parser did not know the scale | With a scale, any decimal places fail, except in a zero |
| A reference with a NUL was imported, and could then never be loaded | Only the shards refused a NUL | The import refuses it |
| `LoadReferences` with a NUL bound the other references, and was `unavailable` for ever | The same, and each error after the check was reported as temporary | The check refuses a NUL in each reservation that it plans. Lookups still accept one |
| A unique creation with code 1 returned an imported account with code 2 | Only the asset and the treasury flag were compared | The code must be the account's present one, or the imported one |

**The list could not have been completed.** It had been extended three times, to 40 names and a search for them inside words, with exceptions such as `household`. It still missed `sign`, `side`, `tier` and `sanctioned`,
and a column without a name. That search is deleted. What stays is the opposite kind of list: columns such as `held` and `status` pass without a flag while every value is known to be harmless. `state` had accepted
any text without a restricting word, as it may be part of an address. It now needs the flag too.

**Decimal places.** Refusing only a fraction of exactly `scale` digits was considered. `2500.0`, as a data frame writes it, is just as ambiguous. Without `--scale` the import cannot know, and accepts a fraction of zeros as before.

**The code.** Comparing only the present code would turn an onboarding's repetition into a conflict once the customer's tier has changed. So a mismatch on an imported account reads height 0, which the common case never does.
After lost history that read fails for good, as an independent test found, so such a repetition stays `unavailable`. That is open: the imported code would have to come from the opening balances.
The code with which a loaded account was created is not indexed, so only its present code counts.

**Tests.** `TestInvalidFileNamesItsLineAndCreatesNothing`, `TestNamedColumnsAreIgnored` and `TestImportedReferenceIsComparedByCodeAndNoLoadHasANUL`.
