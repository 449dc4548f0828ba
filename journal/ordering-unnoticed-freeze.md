# What expired during an unnoticed freeze stayed valid

**Found by** a review of the fix for [long stops](expired-things-pay-after-a-long-stop.md). In the simulator, all machines froze for a minute without a trace in `CLOCK_BOOTTIME`.
Ledger time then lagged by that minute and reported no lag.

**Cause.** Such a freeze leaves exactly the clock readings of a forward step of the wall clocks, and a step on running orderers counted as proof that the wall clocks were wrong.

**Fix.** No rule can tell the two apart, so both get the answer that is right in either: every pending forward step is a lag. Ledger time still ignores the step for 15 minutes.
This reverses the earlier decision, and removes the flag that tracked whether ledger time was confirmed.

**Cost.** While the clocks of an ordering majority are wrongly ahead, tokens, holds and operations that expire within that error get `unavailable`, for up to 15 minutes. Before, they worked until the step was adopted.
`TestStepOfEveryClockChangesNoOutcome` required that, for an execution that no process can tell from a freeze of a day. It now requires the refusal, and then the same outcomes once the clocks are corrected.

**What remains.** Until a majority's wall clocks are corrected and the next heartbeats arrive, no process has any sign of the freeze.

**Tests.** `TestSuspendThatNoKernelSeesCountsAsALag` and `TestForwardStepOfAMajorityIsALagUntilItIsCorrected`. No real virtual machine was frozen.
