# Memory over time

## Problem

At 60,000 transfers/s on one machine, the cluster grew from 7.3 GiB after the first minute to 9.3 GiB after the tenth.

Mapped runs were the first guess, and wrong: with time-ordered IDs, the nodes' `RssFile` stays near 100 MiB. Heap profiles showed
no leak either. Several bounded things took minutes to reach their bounds, and the collector added half to those on the heap.

| What grew | Size | Change |
| --- | --- | --- |
| Memtable buckets, which kept their largest size | 180 MiB a node | A fixed 64 MiB |
| Each tree's buffers for its largest block | 60 MiB a node | Pooled |
| A snapshot's tree, from the sixth minute on | 10 MiB each | The root is computed one chunk at a time |
| Memtables and sort buffers, until every shard has flushed | 270 MiB a node | Flushes at 128K entries instead of 192K |
| The collector's headroom of 50% | 820 MiB a node | At most 512 MiB, unless the scanned heap is large |
| The raft log's memtables, which Pebble doubles up to their limit | Up to 3 × 64 MiB an orderer | A flush after each checkpoint |

## Result

Resident MiB of the whole cluster, one run each. Only the flush threshold was measured by itself.

| Run | 60 s | 110–120 s | 240 s | 340 s |
| --- | --- | --- | --- | --- |
| 60,000/s, flushes at 192K | 7,780 | 8,243 | 8,338 | 8,304 |
| 60,000/s, **flushes at 128K** | 7,585 | 7,757 | | |

At 280,000/s the cluster had 8,234 MiB after 30 s and 8,656 MiB after 110 s. That is 31 million transfers, or nearly nine minutes
at 60,000/s, and includes the first snapshots. More than half of that rise was in the orderers. Ten minutes at 60,000/s were
not run.

The earlier flush costs 0.04 µs per transfer and replica (1204–1263 against 1282–1293 ns), and as much in the duplicate check of
a random ID (476–503 against 521–528 ns).
