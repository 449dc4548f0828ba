# A model of the wallet rules, and ten mistakes in their design

## Problem

Assets, limit profiles, overflow accounts and linked groups across shards were designed on paper. They decide what the state must store, and
[that layout](state-layout.md) should change once. Their races involve several shards, unordered blocks and midnight, which is where
[the daily limit](daily-limit-across-midnight.md) went wrong before.

The first design, in short:

- An account has one asset, which its ID shows. Limits belong to an asset and an account code. Counters survive a change of code or UTC offset. A hold records what it counted in which period, and releases only that.
- A credit cannot fail. The payee's shard applies it whole and, before its next operation, diverts the excess to an overflow account, from which it is released or returned. Overflow and escrow accounts are treasury accounts.
- Until a credit is consumed, `available` counts it up to the room that is left, by that height's ordering time.
- Each remote member of a linked group moves its amount into escrow on the first payer's shard, the *coordinator*. That shard pays the whole group in one block, or returns the escrows. A return restores the payer's counters. One decision record gives every member's status, and no member is final before it exists.

## Options

| Form | Why |
| --- | --- |
| Spin, like the two protocol models | Not built. It could not serve as the reference of Go tests, and the rules are mostly arithmetic on maps |
| **A Go package with its own search** | [model/wallet](../model/wallet). The same rules run exhaustively on small scenarios and randomly on large ones |

A step is: execute a request or one shard's part of it, consume a segment, adopt the newest rules, expire a hold, return an escrow, order a block, drop a block, advance the clock,
change the rules, back up, or restore. Every request can be sent at any time, any number of times, or never, which covers resends and callers that stop. An observer checks each ordered block from its statement
entries, with a list of dated amounts in place of the counters. It shares the calendar and the lookup of an account's limits with the rules.

## Counterexamples and corrections

I found each of these while writing the rules down as code, and then kept the first design as a variant so that the search could confirm it. The search found no further one in the corrected rules.
"States" counts those visited before the first violation, and the trace is a shortest one. `go test ./model/wallet -v -run Variant` prints the traces.

| First design | Counterexample | States, steps | Correction |
| --- | --- | --- | --- |
| The first member's record gives every status | That ID is also sent as a plain transfer, which succeeds. The remote member reads as final, although its escrow is returned | 55, 4 | A remote member's status is the ending of its own escrow |
| No member is final without that record | The remote member is rejected on its shard, and the caller stops. No credit reaches the coordinator, so nothing ever decides | 72, 4 | A rejection on a member's own shard is final by itself |
| A return restores the counters | The escrow counted yesterday. Its return lowers today's sum, and the payer spends twice the limit | 5,889, 14 | The escrow and its return carry what was counted, like a hold |
| A hold records its period | The limit is removed and set again on the same day, which clears the sum. The void then releases an amount that the new sum never had | 2,018, 12 | A counter has a serial number that changes with each restart, and a hold records that |
| A counter has the number of its day, as today | A change of the offset changes that number, and so grants a second limit at once | 4,752, 8 | A counter has the time at which it ends. Each amount can only move that later |
| The diversion precedes the next operation | If a group is one operation, its second member spends what the first paid to an account with a credit limit of 0 | 4, 2 | The diversion follows each credit, inside the group, and is undone with it |
| A return is bounded by what remains diverted | A split has a refunder. The fee is diverted and returned, and the refunder refunds the whole payment, so the payer gets the fee twice | 62, 8 | In a payment with a refunder, the other legs can only be released |
| Overflow and escrow accounts are treasury accounts | An administrator pays from one. A later release or payout has no money behind it | 24, 4 | No request may name them, except a release or a return |
| `available` uses the height's ordering time | A read after midnight shows new room. A block from before midnight, still unordered, has diverted that credit, and `available` falls | 5,319, 10 | Use the earliest time at which a block could consume the oldest credit: its ordering time, or the shard's last block's if later |
| `available` limits the incoming sum, which reads keep today | A forced credit comes first and takes the room. The sum shows both credits, and the second is diverted | 247, 8 | Apply an account's unconsumed credits in their order |

The first correction also simplifies the protocol. A remote member's ID is used once, so it has at most one escrow, ever, and a payout needs all of them. One return therefore rules out the payout, and a
return is safe at any time. It needs no decision record, no payer that exists, and no input from the ID index that a prover would have to trust. The coordinator returns an escrow at its deadline, or as
soon as the group's first ID has ended. It rejects the local members when it sees that an escrow has ended, is overdue or belongs to another request.

A longer period after a change of the offset has a price: until it ends, a limit can stop an amount that the new calendar would allow. The exact alternative needs the time of every debit.

## Rules that the design left open

- A release faces all of the payee's incoming limits and counts against them. Only the kept part of a credit counts.
- A returned escrow that exceeds `maxBalance` is diverted, and so is a returned overflow. Neither can be returned again, only released.
- A remote member's record on its own shard is no payment. Today's index would count it as one, and a payee on that shard could refund money that it never got.
- A counter counts only while a limit of its kind applies. A change of code keeps it. Removing an account's own limit clears it if no profile has one, as today.
- A hold that grows over midnight keeps only what it counted in the newest period, and its unused part is taken from there.
- A remote member pays from its own funds before the group runs. Unlike a local one, it cannot spend what an earlier member pays it, and a later freeze does not stop it.
- No block consumes a segment that was ordered on a later day than its own timestamp. The model has this by construction; a leader must close its open block first.

## Planted mistakes

Together with the variants above, these show that each of the ten invariants can fail.

| Variant | Violation | States, steps |
| --- | --- | --- |
| A restore leaves the other shards as they are | An asset is not conserved | 45, 4 |
| A returned escrow passes the maximum balance | An account keeps more than a limit | 546, 11 |
| Diverted money is refundable | A payer gets back more than it paid | 2,212, 8 |
| A release passes the payee's limits | An account keeps more than a limit | 897, 6 |
| A change of code clears the counters | An account spends more than a limit | 1,729, 6 |
| A hold releases nothing | A limit stops an amount that is within it | 1,006, 6 |
| An escrow waits for its group for ever | A group does not end without its caller | 90, 5 |
| A remote member's record counts as a payment | A payer gets back more than it paid | 24, 4 |
| An escrow matches any group with its key | A system account differs from what it owes | 177, 6 |
| A group runs with the escrows that have arrived | A group is paid in part | 11, 2 |
| A payee may have another asset | An asset is not conserved | 9, 2 |

## Sizes

Every reachable state of each scenario keeps every invariant. Each shard has up to two unordered blocks, or one where marked.

| Scenario | States |
| --- | --- |
| Sanctioned intermediary | 32 |
| Refunder | 61 |
| Cancellations | 328 |
| Forced credit | 357 |
| Poor member | 379 |
| Changed resend | 506 |
| Group refund | 524 |
| Exchange | 556 |
| Return to a full account | 882 |
| Removed limit | 2,124 |
| Restore | 2,523 |
| Three payers | 2,868 |
| Return over midnight | 6,260 |
| Incoming over midnight | 7,584 |
| Overflow | 8,793 |
| Holds (one block) | 38,843 |
| Crossing groups (one block) | 41,206 |
| Codes and offsets (one block) | 90,232 |
| All 18 | 204,058 |

A restore needs no rule. `TestRestoreReachesNoNewState` shows, for its scenario, that each ordered state after a restore is also reached by dropping blocks. That holds because escrows and their deadlines are in the
state, and nothing depends on a leader's memory.

The random scenarios have three shards, two assets, four versions of the rules and 80 requests. The tests run 150 seeds, and 4,000 passed once (`-seeds 4000`), with 7,139 escrows paid and 39,093 returned.
They are weaker than the search. Of 19 variants, 1,000 seeds found 17; they missed the hold that names a period and `available` from sums, and found the return over midnight at seed 955. The first generator made
2 successful releases in 150 seeds, so the test now requires a success of every kind, and the limits are tighter.

## Not modelled

Weights and room in a block, late debits, freezes, overdrafts, closures, the limit on debt, integer overflow, and blocks that are lost for good. A day has two ticks and a month two days. Termination is checked as the absence
of an escrow or a pending member in each state where the ledger has no step left; that each such step uses up an input is an argument, not a check.
