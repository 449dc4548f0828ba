# A day's statement could exceed the daily limit

**Found by** a review of the wallet rules. **It is fixed for a healthy cluster, and open if ordering stalls across midnight.**

**Symptom.** A debit of the whole limit ran just before midnight UTC and was ordered after it. A second one passed on the new day, whose statement showed both.

**Cause.** Execution knows only the time at which its block was opened. A statement uses the time of ordering, which is at least one proof later.

**Fix.** A debit under a daily limit waits for the next day if that begins within the time that its block may take: the cap on the backlog's age, less a second.
That is 2.4 s with proofs of 0.2 s, and it grows on slow machines. Execution is unchanged.

**Cost.** Such a debit, and its payer's later operations of that token, wait for that long once a day. Beyond 3 s they are refused as `unavailable`: for about 5 s with proofs of 3 s.

**What remains.** A debit that was accepted earlier, and that a fault delays past midnight, still counts against the old day.

| Option, not built | Why not |
| --- | --- |
| The orderers refuse a block of an earlier day | A stalled shard's accepted transfers are promised to become final |
| The new day's debits wait until the old ones are ordered | Execution would still accept them, since the account's sum belongs to the old day |
| Count a day's last debits against both days | It rejects payments that are within the limit |
| The leader adds the late debits to the new day's sum, as an input of execution | This would be exact. It changes the block format and the three reference models, and each new leader must find those blocks in its store. It remains to be tried |

**Tests.** `TestDebitsThatAreOrderedOnOneDayStayWithinTheDailyLimit`, and `TestDailyLimitCountsADebitWhoseOrderingStallsPastMidnight` as an expected failure.
