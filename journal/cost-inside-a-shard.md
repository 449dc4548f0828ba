# The cost of a payment inside a shard

## Problem

[An earlier pass](cost-of-a-transfer.md) measured 7.4 µs for a transfer on a few cores, but a full machine with 64 shards needed 15 to 16. The goal is 6.
Nobody knew why the two differ.

## Why the full machine costs more

The nodes' cores on an idle machine of 32, with 64 shards, 40 million accounts, 30% across shards, Zipf payees and the gateway. Each cell has three runs of 6 s, soon
after the start. The second commit has everyone's changes in between, and not only those below. No answer was wrong.

| Load | dd55c452 | 6504dbda |
| --- | --- | --- |
| 350,000/s offered, real provers | 7.96, 7.55, 7.32 | 6.74, 6.75, 6.93 |
| Final a second in those runs, in thousands. The rest was refused or late | 299, 310, 344 | 309, 334, 312 |
| 350,000/s, sleeping provers, all final | 8.14, 7.59, 7.64 | 6.96, 6.48, 7.53 |
| 3,500/s, sleeping provers | 3.26, 2.26, 2.15 | 2.33, 2.19, 2.89 |

- **The 7.4 µs left out the fixed cost,** since it was measured above an almost idle cluster. That cost is 2.2 cores, or 6 µs of each transfer at this rate: the whole goal.
  On four cores, three quarters of it is scheduling, transport and the chain, and 8% is the log's `fdatasync`.
- **Busy sibling threads are not the main cause,** which was our guess. Sleeping provers lower nothing. They also make more proofs, so a smaller effect may be hidden.
- **The remaining 12 to 13 µs** are still twice what four cores show for the same blocks, 5 to 7. That difference is not separated. The full machine also runs the gateway, has a
  growing heap in these first seconds, and wakes idle cores where four busy ones batch their work.

## The floor, and where the time goes

A block of 1,560 transfers in a shard of 625,000 accounts changes two leaves for each, and so about 27 hashes: seven for each group of four leaves, and six or seven above. SHA-256 of 64 bytes is 2,700
vector instructions for 16 lanes, so four pipes at 3.5 GHz need 12 ns for each hash.

µs for a transfer over all replicas, from `perf` on two clusters that shared four cores of a busy host: 8 such shards, 50,000/s, 30% across shards, **sleeping provers**.

| Part | Floor | dd55c452 | After the tree's and the commit's changes |
| --- | --- | --- | --- |
| The leader's tree. A standby, where there is one, has the same again | 0.33 | 1.25 | 0.96 |
| The rest of sealing | 0.15 | 0.50 | 0.47 |
| Commit on three replicas: 2 account misses and 3.3 bucket misses each, at 25 ns overlapped | 0.4 | 1.80 | 1.55 |
| The leader's execution | 0.2 | 1.29 | 1.18 |
| Index flushes | 0.2 | 0.94 | 0.99 |
| The log: one `fdatasync` for each block and replica | 0.25 | 0.80 | 0.76 |
| **Inside the shard** | **1.5** | **6.6** | **5.9** |
| Transport, scheduler, chain, router and the rest | | 9.0 | 8.9 |

The run was too short for merges and snapshots. `BenchmarkReplica` puts them at 0.12 and 0.06 µs on each replica, over 3 million transfers. **The goal is missed, and no part has more than about 1 µs to give.**

## Each change

| Change | Measured | Without | With |
| --- | --- | --- | --- |
| A kernel that interleaves two sets of 16 lanes. One set waits for the latency of its own rounds | ns for a hash | 24 to 33 | 18 |
| That kernel reads and writes the tree's arrays by index, and salts come from one AES loop | ns to seal a transfer, with 625,000; with 6.25 million accounts | 1,812; 2,233 | 1,502; 1,800 |
| It prefetches its outputs between the rounds | The same, two pairs. The gain is within the noise | 1,550, 1,536 | 1,528, 1,308 |
| A memtable prefetches buckets one batch ahead | ns to add an entry | 26, 33 | 15, 15 |
| That; one hash table for a block's locators and first writes; no decoded account for a short record | µs of commits | 1.80 | 1.55 |
| A clone copies in steps, and then only what blocks have accessed meanwhile | The longest commit beside snapshots of 15.6 million accounts, ms | 16, 5.7, 19 | 6.9, 8.2, 5.6 |
| Those, with the faster hash | Seconds for such a snapshot, which writes 250 MB | 1.65, 1.41, 1.41 | 1.21, 0.92, 1.06 |

Offsets from the decoder, and a prefetch of the next free hold slot, were not measured alone. A block that is saved and committed beside a snapshot still has a p99 of 20 to 26 ms, as before. The likely cause is its
`fdatasync` behind the snapshot's writes.

**Labels were the largest find.** Tagged fields were read by reflection, and each credit interned its own, which is slow for a value that never repeats. A field is now one masked load, and a credit keeps its fields'
encoding. The nodes' cores, with both clusters at the same time. At 2,000/s they take 0.45.

| Load | dd55c452 | After all changes |
| --- | --- | --- |
| Transfers at 50,000/s, three windows | 0.685, 0.677, 0.742 | 0.658, 0.653, 0.731 |
| With a code, 25,000/s, 87% across shards | 0.822 | 0.659 |
| With a code and an external ID, 15,000/s, likewise | 0.936 | 0.597 |
| The orderers under that load | 0.560 | 0.373 |
| Holds and captures, 15,000/s each | 0.734 | 0.695 |
| Payments and refunds, 15,000/s each | 0.896 | 0.865 |
| Splits with a fee, 25,000/s | 0.798 | 0.764 |

At 30,000 external IDs a second the old cluster fell seconds behind, and the new one did not. "After" includes the [inbox window](inbox-window.md), which costs every credit about 0.2 µs. The idle cost drifted between windows, so
these rows do not give a reliable cost for each operation.

## Disk

One replica's bytes for a plain transfer with 30% across shards were 85 in `BenchmarkReplica`. In a cluster with 96% requested and a skew, the log had about 55, and the flushed indexes nearly as much. Nothing was changed.

## What failed, and what is left

- **A radix sort that never copies back** took 37 ns for an entry instead of 40 to 41, and was dropped.
- **Linking a memtable only when it is read** was not built. It would help only a benchmark without statements.
- The free slots of holds form a list that is part of the state, so only one can be prefetched. A hold still has three Go maps and two heaps on the leader and the standby.
- A record in a sealed segment takes 13 µs to read instead of 2, since its file is opened each time. That matters for old receipts and refunds.
