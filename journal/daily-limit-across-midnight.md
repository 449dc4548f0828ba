# A day's statement could exceed the daily limit

**Found by** a review of the wallet rules.

**Symptom.** A debit of the whole limit ran just before midnight UTC and was ordered after it. A second one passed on the new day, whose statement showed both.

**Cause.** Execution knows only the time at which its block was opened. A statement uses the time of ordering, which is at least one proof later.

**First fix.** A debit under a daily limit waited for the next day if that began within the time that its block may take: 2.4 s with proofs of 0.2 s. A fault that
delayed an earlier debit past midnight defeated it. It remains in use before cluster version 4.

**Fix.** From block format 4 on, an account's sum for a day starts from its *late debits*: those that were ordered on that day and executed on an earlier one.

- The leader sums them as it commits blocks. For the blocks before its epoch it searches its store, once, and only when an operation needs them.
- An account's first debit of a day waits until the shard has no unordered block of an earlier day, since only then are the sums known.
- The body lists the sums that its block uses, so replicas, provers and the audit replay it without the chain. After the first debit the account's own sum has them.
- Execution takes at most the account's earlier sum. Both sums cover the account's last debits, so the smaller one omits exactly those from before the limit was set.

| Option, not built | Why not |
| --- | --- |
| The orderers refuse a block of an earlier day | A stalled shard's accepted transfers are promised to become final |
| The new day's debits only wait until the old ones are ordered | Execution would still accept them, since the account's sum belongs to the old day |
| Count a day's last debits against both days | It rejects payments that are within the limit |
| The sum as a resolved field of the operation | A payee's evidence would show what the payer paid to others |
| The leader rejects by its own sums, and the state stays as it is | A new leader would also have to find every change of a limit since midnight |

**Cost.** A late debit uses the limit of both days. The wait before midnight is gone; the one after it lasts until the old day's last block is ordered, and beyond 3 s
ends in `unavailable`. With a retention of less than a day, a new leader may need the location, and refuses an account's first debit of the day while that is down.
No proof covers the sums beyond their bound, and the audit does not recompute them.

**A gap in the fix.** Its author noted that a new leader missed the late debits in blocks that `pollard archive` had removed on the same day from a cluster without a location. A replica
now keeps its blocks from the first late debit of its newest block's day on. It deletes them with its first local snapshot or restart after a block of a later day. So such an archive frees up to a
day of a shard's blocks later. Bodies that the previous release has deleted on the day of the upgrade stay uncounted. `TestArchiveKeepsLateDebitsUntilTheNextDay` shows it on one store.
`TestKnownBugLateDebitsThatThePreviousReleaseArchivedAreCounted` is the expected failure for the deleted bodies.

**Tests.** `TestDailyLimitCountsADebitWhoseOrderingStallsPastMidnight`, `TestFirstDebitOfADayWaitsForTheEarlierDaysBlocks`, `TestNewLeaderReadsTheLateDebitsThatItHasNotCommitted`,
`TestReadOrderedPeriodSumsTheLateDebits`, and in the simulation `TestDailyLimitCountsADebitThatProversDelayPastMidnight`. The models of the simulation and of the history checker compute
the late debits from the chain's timestamps. `TestDebitsThatAreOrderedOnOneDayStayWithinTheDailyLimit` covers version 3. No test crosses midnight on real processes, whose clock the tests cannot set.

With the simulation's start moved to 10 s before midnight, 200 random seeds passed. The first such run failed 10 of 120, through a mistake in the model: a rejected group's
trial run shared its sums of late debits.
