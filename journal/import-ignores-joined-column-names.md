# An import ignored `AMLFrozen` and `walletstatus`, so a frozen account paid

**Found by** an independent test of the operator's tools.

**Symptom.** `pollard init --genesis` printed that it ignores the column `AMLFrozen`, exited 0, and the account's payment became final. So it did for `KYCStatus`,
`WALLETSTATUS` and `frozenflag`, for a `state` of `on hold` or `Frozen.`, and for an unquoted daily limit of `1,500`, which became 1. Release 1a356d4 does the same.

**Cause.** The check split a name into words and compared whole words. Its pattern gave an acronym the next word's capital (`AMLF`, `rozen`), and a database that
folds names to one case leaves no boundary at all. A `state` was compared as a whole. Only the balance was checked for a split at a comma.

**Fix.** A name is suspect if one of its words contains a known column's name. A correct split of acronyms alone would have missed the folded names.
A short list of ordinary words, such as `holder` and `statement`, is taken out first. `estate` and `spending` count only as whole words, or they would hide
`servicestate` and `fundspending`. A `state` must contain no word of restriction. A limit other than 0 that may continue in the next field fails beside a row with fewer fields.

My first version compared whole words in a `state`, and searched names without their aliases. An independent test of the fix imported `OnHold`, and `ACCTCCY` with two currencies.

**Cost.** A harmless column such as `preserved` must be renamed or deleted; the error names it. A file with adjacent limits of under four digits needs rows of one width.

**Not detectable.** If every row has the same width, a limit of `1` before a note of `500` has the same bytes as a limit of `1,500` without a note.
A balance has `--expect-supply` for that case. To refuse it for limits would refuse every file with an overdraft limit of 100 beside a daily limit of 500.

**Tests.** 14 new cases in `TestInvalidFileNamesItsLineAndCreatesNothing`, which fail without the fix, and four in `TestUnambiguousFurtherColumnsAreIgnored`.
