# Cutting blocks to fit their proof

## Problem

On one 32-core machine the provers are the bottleneck. 24 workers made 64 proofs a second, which could hold
64 × 8,192 / 1.3 = 403,000 transfers at 30% cross-shard. The cluster finalized 332,000. A proof takes whole blocks, and with
blocks of about 2,000 operations the last one usually did not fit.

At 60,000/s the same shortage showed as latency: a transfer in the open block just misses its shard's proof, and waits a
whole round of 64 shards for the next.

## First wrong guess: more workers

40 million accounts, 60,000/s, one run each:

| Workers | Proof p50 | Final p99 |
| --- | --- | --- |
| 16 | 334 ms | 1,892 ms |
| 24 | 375 ms | 1,636 ms |
| 28 | 378 ms | 1,505 ms |

The plan had assumed that a proof calibrated to 200 ms takes 200 ms, so that 28 workers give a round of 0.46 s. It takes
that long only on an idle core. Once most virtual cores are busy it takes 330 to 420 ms, which fits their being hardware
threads. Calibrating on a busy machine would have hidden this by making proofs cheaper, so it was not done. The default
became 7/8 of the cores.

## Two changes, each measured alone

Alternating runs of 12 s on a quiet machine with 28 workers.

**A block ends where its proof is full.** While the leader's newest block has no worker yet, the next block's capacity is
what that proof has left. Offered 420,000/s:

| | Final per second | Final p99, ms | Refused |
| --- | --- | --- | --- |
| Off | 309,000, 350,000, 360,000 | 4,600, 4,153, 3,805 | 32%, 14%, 4.7% |
| On | 392,000, 403,000, 402,000 | 2,572, 2,382, 2,312 | 1.2%, 1.0%, 0.9% |

**A block is sealed when its shard is next in line.** Asking the leader while a worker waits would idle that worker, so
the dispatcher tells the leader one assignment earlier. Offered 60,000/s:

| | Final p50, ms | Final p99, ms | Blocks per proof |
| --- | --- | --- | --- |
| Off | 1,063, 1,015, 999 | 1,651, 1,584, 1,556 | 3.6 to 3.9 |
| On | 996, 935, 912 | 1,577, 1,484, 1,434 | 4.6 to 4.9 |

The estimate had been 200 ms at p99. It is half that, probably because the p99 is a sum of several delays and not the
worst case of each. Neither change does anything while provers are plentiful. The seal later moved to the moment of
the offer; see prover-throughput.md.

## The cap on a busy shard's backlog

With Zipf payees one shard carries about 6.5% of the load. Waiting as long as the others, it reaches the fixed cap on the
backlog's weight long before they do, which accounts for the remaining 1% of refusals. The cap now grows with the rate
at which the shard's blocks are ordered, up to four times.
