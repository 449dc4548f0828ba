# A month's statement could exceed the monthly limit

**Found by** the author of [limit profiles](limit-profiles.md), who left it open.

**Symptom.** A debit ran just before a month's end and was ordered after it. The new month's sum started from 0, so its statement could show that debit and the whole limit.

**Fix.** The [late debits of a day](daily-limit-across-midnight.md) became those of a *cycle*: the days or the months of one UTC offset. The leader has one index for each cycle,
the store one search, and a body of format 5 one section of sums for each debit limit. Only version 5 has monthly limits, so no older block changes.

**A second gap, in both limits.** The index followed only the shard's current offset. Take a debit that is late at midnight UTC, and a change to +08:00 an hour later. Under the new offset that debit
was executed and ordered on one day, so it was not late, and the account's sum had ended with the old day. A second debit of the whole limit passed, although both calendars show the two on one day.
Now a sum starts from the greater of the late debits under the current offset and under that of the ended sum. The offset of the ended sum alone is not enough:
a sum keeps the period that ends last, so it can outlast a midnight of the current offset at which one of its debits was late.

| Option, not built | Why not |
| --- | --- |
| Use the late debits of the month's first day | A stall can order a debit on the second day, and the index forgets a day at its end |
| Count a month's last debits against both months | It rejects payments that are within the limit |
| Write the late debits into their accounts once they are known | No later leader would need old blocks. But it is a new kind of operation, with proof weight for each limited payer, and it needs a rule for a leader that fails halfway |
| Keep the sums in the store's snapshots | No later leader would need old blocks either. It changes the snapshot's format, and must cover each offset that a counter may have |

**Cost.** A new leader needs the month's first blocks, which can be 31 days old, so with a shorter retention it reads them from the location. That is one search of logarithmic length for each
shard and epoch. Until it succeeds, an account that paid in an earlier month under a monthly limit gets `unavailable` for its first debit of this month. Other payments are not affected.
The time of that search on a remote location is not measured. If it matters, the last two options remove it.

A late hold stays in the new month's sum even if it is voided, since the hold's serial number belongs to the ended sum. The daily limit has always done that.

**Tests.** `TestMonthlyLimitCountsADebitWhoseOrderingStallsPastTheMonthsEnd` (three offsets, through a profile), `TestFirstDebitOfAMonthWaitsForTheEarlierMonthsBlocks`,
`TestChangeOfTheOffsetKeepsALateDebit`, `TestDebitIsLateUnderANewOffsetThatEndsThePeriodEarlier`, and in the simulation `TestMonthlyLimitCountsADebitThatProversDelayPastTheMonthsEnd`,
with and without a restart of every node. No test crosses a month's end on real processes.
