# Where the remaining CPU time goes

## Problem

After [two](cost-of-a-transfer.md) [passes](cost-inside-a-shard.md), the goals for the cost of a payment and a read were still missed. We profiled each load again, and tried the changes that could help all parts at once. **One change gained about 2%, and the others nothing worth keeping.**

## Method

Three nodes, five orderers and the generator shared 7 cores of a busy host, with TLS, 8 shards, 40 million accounts and **provers that slept**. Each figure is one window of 2 to 4 s, with the fixed cost unless stated. Shares are from `perf`. The machine has no
counters of instructions or cache misses. For a comparison, two smaller clusters ran at the same time on those cores.

## The goals

| Load | Measured | Goal | Floor |
| --- | --- | --- | --- |
| A streamed transfer at 250,000/s | 16.8 µs; 14.9 above the idle cluster | 6 | 3.8 |
| 100,000/s of which 35% are holds, 34% captures and 15% refunds | 44 µs | 12 | 5 to 6 |
| A single JSON read, half balances and half receipts, at 39,000/s on 192 connections, above the fixed cost | 58 and 66 µs from `pollard bench`, which spaces its calls. [h2load](call-server.md) had 38 for a balance | 30 | 21 |
| A statement page of 100 entries at 3,900/s, in the nodes | 0.90 ms, of which 0.45 in the replica | 0.4, at 20,000/s | 0.25 |
| 64 shards at 3,500/s | 2.4 cores in the nodes and 1.6 in the orderers; 0.34 and 0.23 without load | | 0.9 |

| Share of nodes and orderers | Streamed transfers | Holds, captures and refunds |
| --- | --- | --- |
| Commits on three replicas | 15% | 12% |
| The leader's execution | 11% | 12% |
| The leader's trees and seal | 6% | 4% |
| The standby | 8% | 7% |
| Index flushes | 6% | 4% |
| Links between processes | 11% | 10% |
| The gateway and its server | 7% | 8% |
| The scheduler | 6% | 8% |
| Reading a refund's payment | | 4% |
| Across all of those: system calls; allocation | 20%; 4% | 21%; 6% |

No function of ours has over 2.5%, except the hash kernel with 8% and 4%. The hottest instructions that we examined are loads that miss the cache. Removing every Go map of holds and refunds would save 3.5% of that load, and all its allocations 6%.
Encoding the witness takes under 1%. So a factor of 2.5 to 3.5 needs fewer passes over each transfer: three replicas, the leader and the standby each execute it. That is a change of the design.

- **Small calls on many nodes pay for messages.** With 12 nodes, 32 shards and whole calls of 45, links took 31% of the nodes, the scheduler and its monitor 14%, and commits and execution 5%. Larger packets would [add latency](forward-batches.md).
- **A statement page** spends 19% in one `pread` for each entry, 19% in index scans, and 12% in the scheduler. Opening sealed segments was not among its larger costs, but the run's history was only a minute old. We did not run 20,000 pages a second.
- **The fixed cost is as [before](fixed-cost.md).** Checking proofs is 31% of the orderers and 5% of the nodes. In the nodes, links take 20%, the scheduler 13% and `fdatasync` 10%. All periodic tasks together take 3%.
- **Not measured again:** a dormant account's [85 bytes](shared-accounts.md), against a goal of 80, and the 375,000 to 390,000 transfers a second of one machine with 64 shards, against 450,000. The provers get only the cores that these costs leave.

## Each change

Cores of the nodes, in three windows.

| Change | Load | Without | With | Kept |
| --- | --- | --- | --- | --- |
| A commit looks up its first writes in batches with a prefetch. The table of a full block has 1 MiB | 110,000 streamed: share of the nodes in those lookups | 3.1% | 1.4% | Yes |
| That and the next row together | The same: cores | 1.92, 1.78, 1.74 | 1.82, 1.77, 1.69 | |
| The shared accounts' slots are loaded before a batch runs | The same: share in their accesses and prefetches | 3.4% | 4.2% | No |
| Profile-guided optimization, from nodes and orderers under five kinds of load | 110,000 streamed | 1.82, 1.85, 1.88 | 1.82, 1.76, 1.81 | No: 2% for a build that took 61 s and 280 s of CPU time |
| | 30,000 payments and 60,000 reads in small calls | 1.84, 1.86, 1.86 | 1.81, 1.81, 1.87 | |
| The whole heap in huge pages, again | 110,000 streamed | 1.74, 1.82, 1.83 | 1.83, 1.80, 1.72 | No |
| | The small calls | 1.75, 1.83, 1.80 | 1.86, 1.83, 1.85 | |
| Generated codecs (vtprotobuf) for all peer messages | 10,000 payments and 20,000 reads on 6 nodes | 1.97, 1.93, 1.91 | 1.96, 1.93, 1.87 | No: 1% for 40,000 generated lines |

The kept change holds one more index entry for each repeated write until its block ends. `BenchmarkReplica` does not show its gain: a median commit of 4,000 transfers took 2.8, 2.7 and 2.5 ms without it, and 2.1, 2.7 and 2.5 with it.

## Wrong guesses

- We expected 5 to 8% from profile-guided optimization, and 3% from the generated codecs, whose reflection had 6% of a profile. Both save instructions, and these processes probably wait for memory and the kernel instead.
- No test noticed when we reordered the lookups of an account that changes between a short and a long record within one block. `TestHistoryKeepsTheFirstWriteOfAnAccountThatChangesItsFormInABlock` now does.
