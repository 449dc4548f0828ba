# The outside check of the wallet rules

**Problem.** The wallet model, the reference model and the history checker were written together with the rules that they check, so a
misreading would be in all of them.

**Method.** A second model was written in Python from the manual alone. JSON clients ran against real processes, each in its own network
namespace, and the model then replayed the feed. It compares every diversion, rejection, label, statement entry, search, list of holds, total and export,
and every account after every block of its shard. The only inputs that it takes from a block's body are the leader's free choices: where
each inbox segment is consumed, and which version of the limit rules is adopted. Each of 18 falsifications of a correct record is reported.

| Dimension | Covered |
| --- | --- |
| Load | 32 to 40 clients, with single calls and batches; 300 to 14,000 operations in a run; random profiles, codes and own limits; three assets; IDs that several payers share |
| Time | An offset that puts midnight inside the run, and later changes of the offset. No month ended |
| Faults | Kills, pauses, partitions and empty disks |
| Procedures | An upgrade from 34da23f with a step back; an import; restores after a seal and from disks; a forced recovery; expiry; a rebuild from the location |
| Shapes | 12 accounts; 64 shards; 3 s proofs |
| Bounds | Amounts and limits up to 2^63 - 1, 64 assets, system and impossible account IDs, every scope; the largest groups and segments with the longest labels, all diverted |

## What it found

No account kept or spent more than a limit, and no read was wrong. These three faults are fixed, with tests.

| Fault | Found by | Cause |
| --- | --- | --- |
| A rejected refund of a diverted credit that is not refundable made every later audit fail | Random requests, and the audit after them | The store left out the diverted amount of such a credit, and the audit did not |
| Money that a closed account's limit of 0 had diverted could never be paid out | Reading | Each rule was right by itself: a closed account took no change, and a diverted return can only be released |
| A payee's evidence of a release or a return was refused | Verifying evidence of every kind | The check for a hold's payee read a field that these kinds use for another party |

One deviation from the manual stays, and is now documented. A profile can remove a limit without clearing its sum. If the limit returns on the next day, that day's sum starts
from the debits that were in flight at midnight, although no limit applied to them. The account can then spend less than its limit, by at most those debits, and never more.
The day's statement does show them, and an exact rule would need the leader to know each debit's limit.

## Wrong guesses

- A restored cluster reported damaged stores. The binary had been replaced during the run, across a change of the unreleased state root.
- The model first expected `available` to give the whole room to ordinary credits. A forced credit that is ahead in the inbox takes room below `maxBalance`, so the ledger was right.
- A rejected linked group can write three accounts for each unit of weight, while `maxAccountsPerWeight` is 2: a payer, a payee and an overflow account. The set
  of visited accounts has more than four slots for each unit, so it cannot fill.

## A daily sum above the model's

Ten scenarios then ran on f5b52073, and nine had no violation. In the one with an import, changes of the UTC offset, faults, a seal and a restore, four accounts showed a `dailyDebits` above the model's, by a constant 3, 8, 68
and 207, from height 644 to the end. No balance and no outcome differed.

Each difference was the account's debits in flight at one midnight. The accounts had a sum under the offset -10:33. A profile then removed the limit, and the offset became -12:00. Those debits ran before midnight of -10:33 and were ordered after it.
When the limit returned, the leader looked for late debits under the present offset and under that of the ended sum, as it must so that a change of the offset does not drop one. The model looked only under the offset of the debit's execution, since the manual
did not say which offset decides. With that rule in the model, the 880 violations of the record became 0.

So this is the deviation above, with one more way to reach it, and the manual now has it. `TestDebitWithoutALimitIsLateUnderTheOffsetOfTheEndedSum` fixes the rule and its bound.

| Option | Result |
| --- | --- |
| Look only under the present offset | A change of the offset just after midnight would let an account spend its late debits again |
| Mark each debit that no limit counted, in the body | Exact, for a new resolved field and a branch for every account that has a sum. It would allow a day's statement to exceed the limit, which the rule exists to prevent |
| **Keep the rule and state it** | Chosen. The account spends less by at most its debits in flight at that midnight, and only if its limit is removed and returns within a day |

## Three seeds reported a drop under a tolerated fault

Of 1,000 simulation seeds on the same code, 161, 233 and 800 failed `checkNothingDropped`, and no other check. The test ended a phase with one probe through each shard, and assumed that every earlier call was ordered by then. That held while a
leader ran operations in the order of arrival. Now a payer can [wait for ordered state](rejections-rest-on-ordered-state.md) while a probe passes it. The three operations ran 0.5, 0.9 and 2.0 s after their calls, and the next phase crashed their leaders,
which may drop them.

The phase now waits until each of its calls has ended, and then probes. That checks every receipt as before, and also that each call ends. It replaces an exemption for linked groups across shards, which had the same cause.
