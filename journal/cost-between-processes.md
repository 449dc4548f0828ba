# The cost of a payment between processes

## Problem

The national peak has 1,000,000 payments a second on 64 shards and 24 nodes, 96% across shards, mostly in calls of 10 to 100. The goals were 6 µs
for a streamed transfer (8 at 96%), an eighth of that peak on under 6 cores, and 450,000 a second on one machine of 32 cores. **The first and the
last are missed, and the second is met only on a quiet host.** This file covers the path outside a shard's execution and store.

## What does not divide among machines

The first guess was that the ordering leader's loop, or the work that every node does for every block, would be the wall. It is not.
`BenchmarkNationalPeak` in `ordering/chain` has the peak's shape: 3,750 credits in 63 segments for each block, and a billion accounts.

| For each payment | Measured | At the peak |
| --- | --- | --- |
| An orderer decodes and hashes the run and verifies its proof, beside its loop | 117 to 126 ns | 0.12 cores |
| Its loop applies the run; encodes it for five nodes | 40 to 47; 10 to 12 ns | 6% of the loop |
| A node that hosts 8 shards decodes and applies the chain | 18 ns | 0.02 cores |

| Bytes for each payment | | Crosses regions |
| --- | --- | --- |
| The proposal, and each of the log's four copies | 28.5 | Two thirds of the proposals, and three copies |
| A node's stream | 4.1 | No |
| Two copies of the body, with the credit | 105 | Both |
| The forward and its reply, by their encodings | about 28 and 13 | Two thirds |
| The prover's job, with 5 million accounts in a shard | 640, or about 3 MB a full proof at the peak | Only if a region lacks workers |

By that table about 240 MB/s cross regions. One TCP connection carries a follower's 28.5 MB/s, which is 2 MB in flight over 70 ms, against Linux's default
limit of 4 MB for the send buffer. So [the manual](../docs/regions.md#setup) raises that limit. The witness is the largest flow, and
is almost only sibling hashes. Sending the lowest siblings as records would save at most 15%, and was not built.

## Where the time goes

µs of the nodes for a streamed transfer, by the outermost part on each stack. 30% cross shards, each shard has 625,000 accounts and gets 7,000 a second in
batches 3 ms apart, and provers are short. All processes share five cores of a busy host, whose speed varies by a third between runs, so compare shares.
The columns differ in shards, in provers (**sleeping**, and then real) and by changes inside the shard.

| Part | Before, 16 shards | After the changes to the gateway and the router, 10 shards |
| --- | --- | --- |
| Leader, seal, commit, indexes, log writes | 7.2 | 5.8 |
| Gateway and call server | 2.5 | 1.9 |
| Scheduler | 1.6 | 1.0 |
| Sending and receiving, with TLS | 1.8 | 1.3 |
| Router; replica | 0.9; 0.7 | 0.5; 0.5 |
| Everything else | 1.3 | 1.0 |
| Total | 16.0 | 12.0 |

No function has more than 7%. With all 64 shards at 10,000 transfers a second the nodes already use 1.4 to 1.8 cores: each visit to a shard, and each
wakeup, finds cold caches. So the changes that mattered make fewer visits.

## Each change

| Change | Measured | Without | With |
| --- | --- | --- | --- |
| A block that follows a heavy one skips its turn, and returns to it by 10 ms an interval | Blocks in 20 intervals at 1.1 times a proof's capacity | 40 | At most 23 |
| A prover offers a worker early by the measured transfer time of jobs, while runs compete | Simulated proofs, of 796, with transfers of 10; 50 ms | 761; 640 | 798; 797 |
| Calls that await final receipts share forwards for 8 ms on 64 shards, instead of 2 | Context switches a second of 12 nodes with 32 shards at 63,000/s | 43,900 | 29,500 |
| For 5 ms on 8 shards | Cores of the nodes at an eighth of the peak, three pairs on 32 cores | 5.67, 5.29, 4.68 | 5.24, 5.19, 4.36 |
| An orderer has at most four threads | Cores of the orderers in the same runs | 1.41, 1.17, 1.06 | 1.10, 1.09, 0.94 |
| Streamed batches share forwards on a node with over 40,000 operations a second | The nodes' time with batches 3; 1 ms apart, two clusters at once | | 1 to 2%; 3 to 8% less |
| Streams reuse their receipts, routers their replies; elements are counted by a table; equal receipts are encoded once | Bytes allocated for a transfer. Not measured apart | 3,000 to 3,600 | 2,200 to 2,900 |
| The collector's headroom covers 4 s of allocation, up to half of the heap | Not measured. At the peak a node with 4 GB of accounts had collected about twice a second | | |

The first row explains [an earlier run](where-the-time-goes.md) at a million a second, whose blocks were open for 139 ms and waited 208 ms for a prover. A full block
was sealed and sent at once, as it should be. But the shard's turn then sealed the few operations after it, so a shard just above the capacity needed two proofs in each interval.

The longer waits add up to 6 ms to a final receipt, and up to 8 ms to an accepted one on a busy node. The final p99 of the three pairs was 819, 713 and 607 ms without them, and 669, 631 and 603 with them.

Before the 5 ms and the limit on threads, an eighth of the peak used 5.9, 6.0 and 6.3 cores, against 7.5, 6.0 and 6.0 before all of this work and that of other parts. With
them it used 6.3, 6.3 and 5.3, the last on a quiet host. A first series of 500,000 a second on 24 nodes of one machine saturated that machine and its generators, and showed nothing.

## Work that grew with the backlog

In [a run on separate machines](national-peak.md) the nodes collapsed, and spent 14% of their time in ticks. Each tick of a router read every open submission and
read, the reader polled every open step, and every read that took 200 ms was repeated on the other replicas.

| Option | Outcome |
| --- | --- |
| Scan only when a forward's retry is due, and look for cancellations only among old submissions | Landed first, and replaced. It was free on a healthy node, but on one that is behind something is due at every tick |
| **A heap of visit times** (`router/schedule.go`) | A submission is read about twice, and then once a second |
| Poll a read's context less often as it ages | A lone cancelled read then lasted up to a second. The interval now grows with the number of reads instead |
| Repeat a read only if its replica is silent | Not built. Withdrawn attempts get no reply, so an overloaded replica would look silent |
| **A budget of hedges that timely answers refill** (`router/hedge_budget.go`) | With all replicas 3 s behind, 2,000 reads make under 2,200 queries. 512 reads leave one silent replica within 100 ms of their timeout |
| One message for all shards of a node | Not built. Calls already share a request for each shard, and requests a write. Encoding and decoding all messages was under 3% of a node's time |

In the next whole run, with the other fixes of that collapse, the routers' ticks took 1.9% of the nodes' time, against 3.8% in the first healthy run. The heap was half of that. Keys of 8 bytes
instead of `time.Time` then took `BenchmarkQueue` from 4.8–5.6 to 3.4–4.0 µs.

A simulation seed then had a call that ended 5 ms after its timeout. The heap was the first suspect, but the cause was older: the first tick of an idle routing loop could be 37 ms away, while a deadline
allows for 25. It showed when the last step of a linked group started with 25 ms left. That tick now comes within one interval, and a call with so little time skips the wait for others.

## One machine

450,000 offered a second for 12 s on 64 shards, 30% across them, with 40 million accounts and real proofs, in three alternating pairs. No answer was wrong.

| | Before | With the sealer, the forwards, the gateway, and changes inside the shard |
| --- | --- | --- |
| Final a second | 346,000; 368,000; 362,000 | 375,000; 390,000; 382,000 |
| Proofs a second; their mean weight | 54 to 58; over 8,100 | 59 to 62; over 8,100 |
| Cores of provers; nodes; orderers; the generator | 21.3; 7.1; 1.1; 1.2 | 21.6; 7.0; 1.2; 1.2 |

A later series with the early offers and the streams' wait showed no further gain, on a host that withheld up to 3.5 cores.

**Proofs are full, and each costs 0.355 s of a core here.** 450,000 a second need 71.4 of them, or 25.4 cores, which leaves the nodes 3.4 cores, or 7.5 µs a transfer. They use about 18.
95% of a prover's time is the delay function. Each core saved anywhere is worth 18,000 transfers a second, so the goal needs the nodes' cost halved, and no single part is left that could give that.
