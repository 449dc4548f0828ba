# Ledger time when every clock is wrong

## The problem

Ledger time was the median of the orderers' wall clocks. That tolerates two wrong clocks, but hosts share a time source. On separate
machines, five seconds with every orderer a day ahead left the chain a day ahead: a one-hour hold expired, every new transfer with
a lifetime of 60 s was rejected, statements were dated tomorrow, and `status` listed no problem. The simulation had missed it twice over. Its only
clock fault moved one machine, and its model took each block's timestamp as the truth.

## Which clock to follow

These options were compared by counterexample; only the last was built.

| Option | Counterexample |
| --- | --- |
| Limit the increase from one block to the next | An idle ledger orders no block for hours, and 256 blocks a second add up any limit |
| The leader's monotonic clock, which the others copy | One host then decides. A time daemon that slews also changes the monotonic rate, and a suspend stops it |
| The highest ledger time of any orderer | The fastest clock wins, and the error never shrinks |
| The median of the orderers' ledger times, each on its own monotonic clock | Chosen |

The median alone is wrong if three orderers are suspended: it would pull the two right ones back. So one orderer that is ahead prevails as far as
a majority's wall clocks confirm it. The same rule spreads an adopted step, which therefore needs no log entry.

**A report is an interval.** A process that resumes from a pause reads old heartbeats as if they were new, and sees every peer behind by the
length of the pause. The round trip in each heartbeat bounds its delay. Time now moves forward only by lower bounds and back only by upper bounds.
With points instead of intervals, `TestHeartbeatsThatWaitedOutAPauseAreNoStep` fails.

**The median needs a tolerance.** Each orderer extrapolates its peers at the normal rate, so with an exact median nobody can slew or slow down first.
With a tolerance of 0, the tests of both fail. 50 ms exceeds the 25 ms that half speed loses between two heartbeats.

**A step's age belongs to its size.** Otherwise a second step in minute 14 after a long stop would be adopted a minute later. Orderers take the age
from each other, so a rolling restart does not prolong the wait.

## Restarts

The design let a restarted orderer ask its peers. Three gaps appeared:

- All five orderers can restart while the nodes run, and a step below an hour would then be adopted. Nodes already answer a leaderless orderer, so that answer
  now has their ledger time. The orderers wait up to 1 s for one, which is what this adds to a restart of the whole cluster.
- An idle chain's last timestamp can be days old, so a restart of five seconds looked like a long stop and moved ledger time back by days. The leader now appends
  a record after a minute without a block. It is no block, so heights and chain hashes do not change. After a long stop, ledger time can still resume up to that minute early.
- `init` may be days before the first start. A chain without any block or record takes the wall clocks.

That minute gave a wrong answer, which a review found. `--until` took a period as complete 5 s after its end. If the cluster then stopped for the weekend,
its next blocks were dated inside that period, 30 s before its end in the test, and so were on no statement. `FindHeight` is now final after a later record,
and the command waits for that. A read shortens the minute to 5 s; doing so always would make an idle cluster write twelve times as often.

The same review found that the first node to answer decided alone. One that had been suspended for 30 s made a quick restart lag for 15 minutes. The orderers
now wait out the second unless a node confirms their wall clocks.

The newest time is read from the log and not only from the checkpoint, which on an idle chain is up to 17 hours old.

A start first took the earliest time that the peers' reports allowed. On a real machine that stalled during a restart, those reports were 2.5 s old, so ledger time began that far
behind and a step was pending for 15 minutes. An orderer now takes its own wall clock if the reports' delay, up to 10 s, explains the difference.

## A lead

The design never slewed toward a backward step. A real lead would then last for ever, with wrong dates and a failing `status`; at 500 ppm a day takes 5.5 years.
Freezing time, as before, also freezes the age of uploads and snapshots. Half speed after 15 minutes ends a lead in twice its size. Its cost was not measured: shards take their turns in ledger time, so
they seal irregularly meanwhile, and may seal more blocks.

A backward step and a real lead look alike. Recording the lead only after 15 minutes would leave a short step without any effect, but would reject payments for 15 minutes of
a real one. Recording it at once costs only temporary refusals, so that was chosen. It has a consequence that the design missed: a hold that stays
open could make another debit fail for lack of funds, permanently. Such a debit is refused too. The check does not find the payer's own holds, which would
take a scan; it asks whether the payer has held money and the shard has an overdue hold.

The lead is not in the configuration, because a shrinking lead needs a record every second and each would be a new version. Subtracting it during execution would
let short-lived transfers run, but a block's timestamp would no longer explain its outcomes to provers and auditors.

My first version recorded the pending step as the lead. A step is only what is certain, so after a pause, when every interval is wide, the lead would have shrunk or
vanished, and holds could have expired. A lead now starts by the lower bound and ends by the upper one.

## Other wall clocks

| Use | Was | Now |
| --- | --- | --- |
| Token expiry | A node that was behind accepted an expired token, and one that was ahead refused a valid one | Ledger time |
| `--until` on an idle ledger | The command's clock decided that the period had ended. After a long stop, ledger time lags, and later blocks would have joined the period | Ledger time |
| `archive --older-than` | A clock that was ahead archived new blocks | Ledger time |
| Peers' certificates | No new connection after a step past the expiry, or of a week before the issue | The monotonic clock in that case |

A process that starts during such a step has no earlier reading, and still refuses its certificate. That costs time and no answer.

## Tests

The seeded simulation now steps any group of clocks by up to 27 years in either direction, suspends groups of machines, and compares ledger time with the true time.
With steps adopted at once, as before, 4 of 60 seeds fail. With these faults and crashes of groups added to every round, none of 600 does.

I removed or disabled 26 rules and limits one at a time. The first tests missed six of them, and writing the test for one of those exposed the shrinking lead above. All 26 now fail a test.

One run used a real clock: a whole cluster on one virtual machine, set a day ahead for 9 s, with the ordering leader killed meanwhile. Transfers that expired in 60 s became final,
a hold of one hour was captured afterwards, the statement had the right date, and `status` named the step.
