# A lost account's captured hold opened again

**Found by** an independent test of [the fix for a lost account's debits](lost-accounts-debit-pays-twice.md). The resend of the hold from the new account was final, and that of its kept capture was refused.
So 400 stayed held although they were paid, and a second capture paid them again.

**Cause.** A lost hold is known only by its kept capture, which the ID index listed under the hold's key with the lost payer, and not under the key without a payer.

**Fix.** The index lists it there too, and a hold with that ID from a newer payer answers `partly_lost`. The payee and the amount are not compared, since a capture may pay other accounts and a hold may have been adjusted.
So a newer account of that shard that uses the same ID for a hold of its own is refused too, and needs a new ID.

**Cost.** One index entry for each kept credit of such a capture. **Tests:** `TestLostBlocksRunbookSettlesLostAccountsAndRefunders`, `TestLostPayersEscrowCaptureAndHoldAreRepeatedOnlyByTheirResends`.
