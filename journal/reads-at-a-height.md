# Reads at a height

## Problem

A cross-shard payment is ordered twice: the payer's block debits it, and a later block of the payee's shard consumes
the credit. Between the two, neither state root holds the money. Yet balances must sum to the supply at every
height, and a payee's read must show a payment as soon as its receipt is final.

## Options

Only the last was built; the others were rejected by reasoning.

- **Count the credit when it is consumed.** A receipt would then be final only after a second block interval and a
  second proof, and balances would not sum to the supply in between.
- **Index `incoming` per account and height.** Reads become a lookup, but every replica pays two more index writes per
  cross-shard transfer, whether or not anyone reads.
- **Derive `incoming` at read time.** At the newest height it is a scan of the unconsumed inbox, which is in memory and
  about one proof time long. At an old height those segments are in the next few blocks of the log. Blocks that
  consume nothing are skipped by exponential search on the headers' inbox cursor. Nothing is written for reads.

A statement has the same problem: a credit belongs to its debit's height, but is stored in a later block. Merging
two lazy streams, the account's own operations and its credits, fails for a merchant that has only credits: finding
that the first stream is empty scans the whole history. So a page instead reads the account's blocks until it has
enough entries, which fixes a window of heights, and adds the credits that are incoming at the window's top. Running
balances are computed backwards from the balance there, so they agree with `GetAccounts` by construction.

## Measurements

All on a 32-thread AMD EPYC virtual machine that other work kept at a load average of 30 to 70; one run each.

`go test ./internal/shard/query -run '^$' -bench Merchant -cpu 4 -merchant-blocks N`: one shard of 625,000 accounts, blocks of
1,000 payments to one merchant, 600 credits in the inbox, files in the page cache. "Past" is a uniformly random height.

| Read | 100,000 entries: newest | past | 100 million entries: newest | past |
| --- | --- | --- | --- | --- |
| One balance | 1.8 µs | 0.30 ms | 1.7 µs | 0.46 ms |
| The merchant's page of 100 | 0.35 ms | 0.77 ms | 0.33 ms | 1.0 ms |
| A shopper's page of up to 100 | 0.016 ms (mostly empty) | 0.32 ms | 13.8 ms | 8.5 ms |
| All accounts of the shard | 20 ms | 24 ms | 29 ms | 1,005 ms |

The expected worst case was the merchant. It is the shopper, whose every entry is in another block, and so costs the
decoding of a block. A past balance costs the decoding of three. Only an export grows with the history, since it
scans the changes above its height; it therefore has a timeout of its own.

Through the CLI, on a local cluster of 40 million accounts and 64 shards with skewed traffic:

| Command | Result |
| --- | --- |
| `statement`, 100 entries; all 30,077 of the busiest payee | 39 ms; 163 ms |
| `evidence transfer`; `evidence balance` | 36 ms, 1.4 KB; 54 ms, 2.4 KB |
| `watch --json` from height 0 | 506,736 events in 1.47 s |
| `watch --json` beside 60,000 transfers/s, from ordering to output | p50 110 ms, p99 387 ms |
| `export`, one message per account | 16.8 s, with 23.1 s of client CPU |
| `export`, IDs and balances as packed columns | 12.3 s, with 9.1 s of client CPU, at about twice the background load |

The export was the worst gap, and the client's decoding of 40 million messages bounded it. With columns, the node still
reads a window and sends it in turn; overlapping the two is the next step.

## A mistake

Balance evidence first showed the account in its shard's newest block. A payee that asked just after a final receipt
got a valid proof of the balance without that payment, because no state root covers `incoming`. The call now waits
until the shard has consumed the account's credits.
