# Limits, debt and linked transfers without a cost for other accounts

## Problem

Overdrafts, daily limits, closures and all-or-none groups have to be checked at execution and by the provers. An account was two
words, and 40 million of them must not grow. The roots and the evidence of earlier releases must stay valid.

## Where an account's limits live

| Option | Memory of a plain account | Earlier roots | Cost of a plain transfer |
| --- | --- | --- | --- |
| Widen every record to six words | 48 bytes, from 16 | Change | Three times the bytes to hash and to copy |
| A side table, with a flag in the record | 16 bytes | Stay | Both spare bits were taken, and a proof of absence needs a sorted or sparse tree |
| **A marker in the record, and a second array** | 16 bytes | Stay | One comparison |

Only the last was built. The marker is a record in which more is held than the balance, which no earlier state contains. The array is
salted like the accounts, so evidence still shows one account only. An account never moves back, which avoids a free list.

## Debt

A signed balance would have halved the documented range of amounts. So an account has a balance and a debt, of which one is 0, and a header
has both totals. The orderers check money less debt. Debt raises the sum of the positive balances above the supply, and a credit must never
fail. So each shard may owe at most its share of the room between the supply and 2^63 - 1.

## Linked transfers

- Checking all members first would repeat every rule for a tentative state. Instead they run, and a failure undoes them by inverse
  changes. A prover therefore sees the rejection happen.
- Each member waits in its own payer's queue, so that a batch's order holds for every payer. All members are answered in one reply:
  a router that had only some refusals would resend the group, which could then run after its caller was told otherwise.

## Closures

A credit cannot fail, so a closure is enforced where the payment starts: headers list closures, and leaders refuse payees that the chain
shows as closed. A payment that is under way arrives.

## What it costs

Other work landed between the two commits of this feature, so each is compared with its parent. The table has the CPU time of nodes and
orderers in `scripts/benchmark`, on an idle 32-core AMD EPYC, as medians and ranges of alternating runs.

| | Parent | Commit | Change |
| --- | --- | --- | --- |
| `--rate 250000 --duration 12s`, three runs | | | |
| b8861b0: format, state and index | 79.9 s (75.9–88.5) | 83.0 s (79.9–85.9) | +3.8% |
| cce46df: gateway and leader | 103.4 s (97.5–103.9) | 105.3 s (102.3–109.5) | +1.9% |
| `--rate 200000 --duration 9s`, four runs | | | |
| b8861b0 with ea76346 and the index part of 6036a91 | 57.8 s (55.7–72.6) | 59.2 s (56.1–61.9) | +2.5% |
| cce46df again | 76.6 s (71.7–80.1) | 74.2 s (72.2–76.5) | -3.2% |

Every change is within the parent's range, except the first of cce46df, which the repetition reversed. The state's own benchmark
(`BenchmarkBlock`) shows a real cost. Applying a transfer took 286 ns instead of 161: `Account` had grown to 56 bytes, and its copies, and those of the
two-word array, went through the stack. Commit ea76346 reads and writes a short record word by word, which takes 230 ns. Execution takes 414 ns instead of 342, and a prover's
verification 2.5% longer. The nodes' memory is unchanged, at 5,907 against 5,906 MiB.

The encoding of a plain transfer grows by one byte, its caller, for the first 127 token names. Without a caller the store takes 74.4 bytes
per transfer where it took 75.2 (`BenchmarkReplica`, 2 million transfers). `du` of a whole node is too coarse for this in such short runs: it varies
by 3 to 5 bytes per transfer. From before the first commit to after the second, its median grew by 1.7 and 2.4 bytes in the two series. Against its own
parent each commit showed 2.2 to 3.2 bytes, also the first, which adds nothing to a transfer; the cause was not found.

## Failures

- A capture read its hold's reference from the hold's block. After `pollard archive` without a history location that block is gone, and the
  capture got an empty reference, in 11 of 800 simulated seeds. The state has only a digest, so the history index now keeps a copy, at 16 bytes per entry.
- `load-references` enabled unique references after any file, even one with no rows. It now compares the row count with the genesis.
