# Time on a shard's loop

## Problem

A request with 80 transfers reaches about 45 shards and waits for the slowest. A task that holds a loop for 1% of the time
therefore delays a third of the requests. In a node's profile at 300,000 transfers/s, where a block weighs 1,500, `Seal` held
the loop for 2.4 ms and `Commit` for 1.1 ms.

All figures are for 625,000 accounts a shard, on a 32-core virtual machine at a load average of 25 to 50.

## Sealing

The loop now only closes the block: it copies the operations and the four-account group of each accessed record.
`ClosedBlock.Seal` then owns the trees and runs off the loop, one block at a time, while the next block executes. Hashing in
slices on the loop was not built, since it needs the same copy and still occupies the loop.

`BenchmarkBlock`, 500 blocks, three alternating runs:

| Per block | Weight 300 | Weight 1,500 |
| --- | --- | --- |
| Before, on the loop: mean | 0.80–1.02 ms | |
| Now, on the loop: median | 0.014–0.021 ms | 0.14–0.18 ms |
| Its p99; maximum | 0.09 ms; 0.15–0.80 ms | 0.36–0.42 ms; 0.9–1.1 ms |
| Now, off the loop: median; maximum | 0.66–0.83 ms; 2.1 ms | 3.3–3.6 ms; 8.2 ms |

Each state also had a bit set of accessed accounts, which missed the cache as often as the accounts and took 3.8% of a node's
CPU. The builder now logs every access and removes repeats after sorting. A replica uses a pooled hash set the size of the
block. `Execute` went from 633–872 to 536–746 ns per transfer, and `ApplyBody` from 399–540 to 160–216 ns.

## Committing

`BenchmarkReplica`, 3 million transfers. Three copies of each version ran at the same time, so the maxima (3 to 11 ms in every
version) include waits for a core.

| Step | Weight 1,500: median, ms | p99, ms | Write CPU, ns per transfer | Weight 300: median, ms |
| --- | --- | --- | --- | --- |
| Before | 0.73–0.74 | 2.12–2.16 | 2208–2301 | 0.21 |
| Memtable buckets allocated at `Open`, and prefetched | 0.67–0.70 | 1.83–2.09 | 2130–2177 | 0.19 |
| Bodies decoded into reused memory | 0.67–0.69 | 1.81–1.93 | 2132–2144 | 0.18–0.19 |
| [Snapshots from the live state](block-log-and-snapshots.md#snapshots-from-the-live-state) | 0.66–0.67 | 1.79–1.89 | 1884–1911 | 0.18–0.19 |

Reused memory gains almost nothing here. It stays because decoded operations and credits were up to 9% of a node's allocation.
`Commit` stays on the loop: it is linear in the block, and flushes, merges, segment changes and fsyncs already ran elsewhere.

Three rare stalls were found by reading the code, and were not timed:

- A memtable rehashed all its entries whenever it doubled, during the first two flush intervals after a start.
- The first new account copied the whole account array and the tree's levels. They now have a sixteenth of spare capacity. The
  copy still happens, on the loop, each time a shard grows by that much without a restart.
- `CloneState` took its page faults while it held the lock that `Commit` needs.

`FindRecords` takes 3 to 5 µs for a recent key and 20 µs for one in a sealed segment, so it got no cache. A new time-ordered ID
now skips the memtable by its key range: 172–183 ns before, 141–148 ns after, in requests of 16 keys.

## Preallocating the log

192 files, each with one 10 KB write and `fdatasync` every 250 ms, three alternating runs. The file system was ext4 without a
journal, so the cost of a journal commit was not measured.

| File | Median, ms | p99, ms | CPU per write, ms |
| --- | --- | --- | --- |
| **Appended** | 0.52–0.74 | 0.85–2.17 | 0.53–0.69 |
| `fallocate` | 0.47–0.65 | 0.79–2.94 | 0.53–0.60 |
| Filled with zeros first | 0.30–0.45 | 0.64–1.03 | 0.37–0.50 |

Zeros would double the log's writes, for an fsync that runs beside a proof of at least 200 ms. Neither was adopted.

Flushes and snapshots of different shards were already staggered. A snapshot, however, reached the kernel in one `write`, which
defeated the limit of 2 MiB on its dirty pages. Large writes are now split.
