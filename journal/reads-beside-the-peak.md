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

## On separate machines

8 nodes of 4 cores in three zones, orderers of 2 cores, 96 prover cores, 40 million accounts, 60,000 transfers and 120,000 reads a
second. Each request holds the 60 to 80 reads of one tick, of any shards. Times are p50 / p99 in ms. Temporary timers in one node gave:

| Stage | Time |
| --- | --- |
| A bare TCP echo from the generator's machine, meanwhile | 3.4 / 12 |
| `ReadIndex`, until its reply | 10.4 / 30 |
| The same, until the node has exposed that index | 10.8 / 35 |
| Reading the shards | 13.2 / 42 |
| The witness file's fsync | 1.3 / 7 |
| The whole balance read, in the node; at the caller | 24 / 59; p99 83 |

Both earlier suspects, the fsync and the lookups on the loop, were wrong. The cost was five round trips in sequence: the caller's, half
of the `ReadIndex` in flight, two for the next one, and the slowest of seven other nodes. One change at a time, one run of 8 s each:

| Change | Balance | Receipt | Kept |
| --- | --- | --- | --- |
| None | 35 / 72 | 19 / 47 | |
| Read from a replica in the node's own zone, so from two other nodes | 29 / 60 | 15 / 39 | yes |
| Ask all orderers for their term, instead of the leader through raft | 28 / 68 | 19 / 47 | yes |
| Four rounds in flight, through raft | 36 / 81 | 22 / 57 | with the row above |
| Run short tasks without waking their loops (accepted-latency.md) | 27 / 59 | 15 / 34 | in a safer form |
| Yield before a write to a peer | 31 / 68 | 18 / 42 | yes: 4 to 6% less CPU in three later pairs |
| The generator groups reads by node (acd45d8) | 20 / 56 | 6 / 25 | no |
| The first four together | 16 / 47 | 11 / 32 | |

Rounds in flight gain only once a round is cheap. On 3 nodes of 8 cores the balance p50 was 10.5 with one, 8.1 with two and 8.0 with four.
The way through raft stays as the retry, because it works for a node that reaches a single orderer.

Grouping by node makes eight times the calls. The generator then needed another core, its machine's echo slowed, and later runs gained
nothing at p99 for balances. The SDK's merged single reads are grouped already.

Streaming the chain from the ordering leader saves half a round trip before a height is exposed. It gained 0.7 to 1.5 ms at p50 in two of
three pairs and nothing clear at p99, and it would put every stream on the busiest orderer. It was not kept.

## What remains

A linearizable read needs two round trips, or three if its node lacks a shard. The echo's p99 alone was 6 to 15 ms on these machines, so
10 ms is out of reach there. A lease would remove one round trip, but then clocks would decide safety.
