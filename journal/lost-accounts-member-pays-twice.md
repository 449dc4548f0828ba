# A lost account's kept remote member was rejected

**Found by** an independent test of [the fix for a lost account's debits](lost-accounts-debit-pays-twice.md). A lost voucher account had paid 200 in a group that another shard decided. The resend from its new account
funded a second escrow, and was rejected since the first member had run. The runbook then paid it with a new ID, so the merchant got it twice.

**Cause.** The substitute did not mark the funding of an escrow as a lost account's debit. A mark alone would not have matched either: the comparison used the group's hash, which the new payer changes.

**Fix.** The funding is marked. A request repeats it if the ID, the escrow account and the amount match and the payer is newer, and is refused as `conflict` before it funds anything.

The payer's shard cannot know whether the escrow was paid out: its coordinator may have lost that block too. The same holds for the `conflict` of any remote member whose group has changed by a new account.
So "do nothing" was wrong for some conflicts, and the runbook now looks the ID up under its original payer, which asks the coordinator.
Answering final was rejected, since the new account's key has no record that a lookup or evidence could show.

**Cost.** None outside a recovery. **Tests:** `TestLostBlocksRunbookSettlesLostAccountsAndRefunders`, `TestLostPayersEscrowCaptureAndHoldAreRepeatedOnlyByTheirResends`.
