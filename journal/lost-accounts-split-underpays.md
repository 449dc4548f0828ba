# A lost account's partly kept split answered `conflict`

**Found by** an independent test of [the fix for a lost account's debits](lost-accounts-debit-pays-twice.md), which had introduced it. A lost account had split 30 to another shard and 970 to its own.
The resend from its new account was a `conflict`, for which the runbook said to do nothing, so the 970 were never paid.

**Cause.** The lookup under the key without a payer gave one refusal for every kind, although only some credits of a split or a capture are kept.

**Fix.** Those kinds answer `partly_lost`, as they do for a payer that is not lost. A capture must now also name the same hold to count as a repetition.

**Cost.** None. **Test:** `TestLostBlocksRunbookSettlesLostAccountsAndRefunders`.
