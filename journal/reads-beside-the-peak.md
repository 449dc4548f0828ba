# Reads beside the peak

120,000 batched reads a second beside 60,000 transfers had a p99 of 19 ms on a loaded machine (sdk.md), against a target of 10 ms.

The runs below had 4 million accounts, 64 shards, 3 nodes, Zipf 0.99 and 30% cross-shard, on a 32-core machine with a load average of 70
to 118. Read p99 was 103 and 147 ms before the change and 195 ms after it. Accepted p99 was 91, 102 and 180 ms in the same runs, so
these measure the machine. **The target is not shown;** only the shares of CPU below mean something. One run each, with no wrong answer.

| Share of a node's CPU | Before, final p50 4.6 s | Before, final p50 1.3 s | With the index, final p50 2.4 s |
| --- | --- | --- | --- |
| Balance reads on the shards' loops | 24.9% | 13.9% | 6.2% |
| Of which incoming amounts | 19.4% | 8.6% | 2.2% |
| Receipt lookups on the shards' loops | 15.6% | 14.8% | 14.9% |

Each balance read scanned its shard's inbox, with a cache miss for each segment, so reads became dearer as proofs fell behind.
`query.IncomingIndex` now keeps the sums by payee. Reads update it and blocks do not, so a transfer pays nothing on a replica
that nobody reads.

The wrong guess was that waking up to 64 loops for each batch dominated: the Go scheduler was 5% of the first profile. Answering
off the loops was therefore not built.

What remains: a lookup makes one `pread` for each key, on the shard's loop, so lookups of history that is not in the page cache delay
that shard's acceptances. A linearizable balance read waits for up to two `ReadIndex` rounds and for the fsync of the node's witness file.
