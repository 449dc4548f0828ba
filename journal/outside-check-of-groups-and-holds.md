# The outside check of groups across shards, card holds and sweeps

**Problem.** These rules had been checked only by their authors' models. So had four speed changes that could give a wrong balance: the index of recent credits, shared accounts,
the layout of tagged fields, and state-first copies.

**Method.** The model of [the last check](outside-check-of-wallet-rules.md) was extended from [linked-transfers.md](../docs/linked-transfers.md) and [card-holds.md](../docs/card-holds.md), and replays the feed of real processes
under faults. A quarter of the requests are groups, most of them across shards. Some callers stop between the steps, and then resend, cancel or never return. A run of 60 s has about 200 escrows, 100 sweeps and 100 changes of holds.

| The manual promises | The check |
| --- | --- |
| All or none | Every member of a paid group is final at one height. A payout needs its own consumed escrow, before the deadline |
| No caller is needed, and escrows always end | Each rejected member has one return in its block. The run waits out the deadlines, and then no escrow is open |
| Limits, freezes, assets and diversions | Every account after every block of its shard equals the model's, with its sums. So does every read, with `available` |
| Refunds of payouts and of each capture | The model's bounds, and `refundedAmount` |
| A sweep pays what is available | The amount in the feed and in every receipt; no final credit is unconsumed; the read at `asOfHeight` shows no more |
| A hold has one ending | `holdEnding` in every lookup, and `ListHolds` |
| Statements, totals, evidence and the audit | Every entry and total, with those of escrow accounts; evidence of each kind; the audit after each run |
| Nothing new before `finish-upgrade` | Each new field and kind is sent to a mixed cluster throughout an upgrade from 34da23f |

Each of 12 new falsifications of a correct record is reported, as are the earlier 18.

Another 143 checks are scripted: resends with a changed member, the reverse order, or one member alone; closures and freezes between the steps; a diverted return; two payers with one ID; 64 members with 64 diverted credits each;
4,000 to 16,000 escrows with one deadline; an increase and a sweep that are ordered after midnight; scopes; omitted zeros; and 2^63 - 1.

The speed changes are inactive in a small cluster, so they have runs of their own. One has 2.2 million accounts in each shard. One uses the race detector, with shared accounts on every shard. One lowers the thresholds of
state-first copies, and kills a node during each copy.

## What it found

No money was lost or paid twice, no group was paid in part, and no balance was wrong.

| Fault | Found by | Correction |
| --- | --- | --- |
| A receipt said `in_escrow` for an escrow that was only accepted, and that a seal or a failover then dropped. The manual told that caller to wait for a return that never came | 11 receipts in 4 runs | The reason needs a final escrow. Until then the receipt is a plain `STATUS_UNKNOWN` |
| The manual said that a late hold is never released from the later day's sum | The scripted midnight | The manual. If the hold ends before that day's first debit, it leaves the earlier sum, which bounds the later one. Money that was spent stays in both |
| The steps after a restore had no case for a kept escrow whose payout is lost, or for a lost sweep | Reading | Two rows in backup.md |

One behaviour stays. A token without the scope for a group's first payer can resend the exact group, is refused for good, and so returns its escrows. It must know every field of the group, and a return is safe at any time.

## The last run

All 21 scenarios then ran on e419fa6c, with 38 s of faults where they inject any. No balance or outcome was wrong, and three reported something:

| Report | Cause |
| --- | --- |
| One payer's transfers ran out of order | The checker. The client had left permanently refused transfers out of a resend, and sent them again later |
| Two falsifications were missed | Probably the short record. All 30 were found in a record of 60 s |
| One random batch of bad input had no outcome after 120 s of whole resends | **Not confirmed**, since its receipts were not kept. A group across shards that follows an unknown payer is `unavailable` in every whole resend, which would explain it. It was [reproduced and fixed](group-behind-an-unknown-payer.md) later |

## Times

Medians of 15 or 16 calls, with four shards and 0.2 s proofs, on three cores that other clusters shared. The busy account had about 20 debits and 40 credits a second.

| Seconds | Run 1 | Run 2 | With the cores saturated |
| --- | --- | --- | --- |
| A group on one shard | 0.50 | 0.27 | 1.17 |
| A group across shards | 0.76 | 0.74 | 2.28 |
| A sweep of an idle account | 0.49 | 0.25 | 0.64 |
| A sweep of a busy account | 0.83 | 0.53 | 2.08 |
| Eight concurrent sweeps of it, each | 3.83 | 1.97 | 7.39 |

## Wrong guesses

- A payee on the remote payer's own shard seemed able to refund a returned member, since that shard has a successful record that names it. The totals count that record as a payment to the escrow account, so it cannot.
- A remote member is charged room for both its return and its diversions, which seemed too much for a block. The largest group is final all the same.

Not covered: groups on the stream and over gRPC, the end of a month, and escrows in a shard that has lost blocks.

## Two tests that had not met escrows

- The planted bug `IDForgottenAtFailover` repeats transfers after a failover. It repeated one that funds an escrow, and the node stopped at the second escrow's deadline before the checker could name the repeated ID. The bug now spares linked transfers, as it spared holds,
  and the test expects the same violation. A second reader found no way to two escrows under one key without it.
- In seed 148 of `TestDiscardingAfterTheLossOfMostOrderers`, a group was refused because it followed an unknown payer's group in its call, and its funded member was rejected. The manual has that rule, and the model lacked it. The model now allows a lone rejection after such a
  refusal, whose payer `checkRefusal` checks. That is slightly looser.

Of 1,000 seeds on two commits, five had a call that answered just after its timeout, because an idle routing loop ticked late. Four of those were replayed after the fix and pass, and the fifth led to it. One more ran out of time during a slow copy, for which the test now waits while it advances.
