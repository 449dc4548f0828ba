# The ordering path at millions of transfers a second

## Problem

At 2,560,000 transfers/s, one run lost the ordering leader and never recovered: p99 rose to 3.5 s, with 5.6 million refusals. The orderers had
used under 2 cores of 8 before. The first suspect was a serial step on the orderer's loop.

## Roofline

A credit has about 27 bytes, and 30% of transfers make one.

| Resource | At 2,560,000/s, measured | At 5,000,000/s, scaled | Limit |
| --- | --- | --- | --- |
| The leader's loop | 0.24 cores | 0.5 | 1 |
| Proof verification, on each orderer | 0.17 cores | 0.3 | parallel |
| An orderer's disk | 29 MB/s, 1 ms a write | 57 MB/s | over 1,000 MB/s |
| **The leader's outgoing link**: four copies of the log, and its own streams | 100 MB/s | 200 MB/s | 125 MB/s at 1 Gbit/s |

## Reproducing it

Commit 73e1cfb on 24 nodes, with provers that sleep for 330 ms instead of computing. That saves 200 cores and leaves the ordering load as it is, but
these runs are no benchmark results. **The collapse did not repeat**: the worst second was 250 ms above normal. So the loop was the wrong guess, and
the first run's new leader probably had a slower link. With the orderers' links capped at 112 MB/s, which the steady 100 MB/s fit:

| Seconds after the kill | 0–2 | 2–4 | 4–6 | 6–8 |
| --- | --- | --- | --- | --- |
| The new leader sends, MB/s (83 in the end) | 105 | 111 | 99 | 82 |
| It receives, MB/s (21 are new) | 33 | 26 | 20 | 21 |
| Proposal to applied, mean ms (23 in the end) | 490 | 590 | 146 | 25 |

The protocol added load to the one full link exactly when it had to catch up. With a little less headroom, that never ends.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| Every stream closed during the election, and reopened at the first orderer to serve, mostly the leader, for 5 s | A stream stays with its source. Each node has its own order of alternatives, and an orderer lags only behind the second fastest | In the scenarios, only the dead orderer's streams move |
| After 150 ms without a result, a node resent all its proposals, through another orderer | It resends the oldest as a probe. A result names the copy that it answers, which shows whether the others are lost | 20 proposals to slow orderers: at most 26 copies instead of 40 |
| A new leader appended the resends of proposals that its log already had | It reads their keys from its log | 21 entries instead of 41 |
| An old source kept sending for a second | The node cancels | not measured |

A probe alone is not enough: if a connection loses 20 proposals, they would take one timeout each, 3.5 s in all. The receipt in the heartbeat, the
other option, needs state for each node on the leader, and cannot show a gap.

With all four, the same setup, but with real provers:

| Seconds after the kill | 0–2 | 2–4 | 4–6 | 6–8 |
| --- | --- | --- | --- | --- |
| The new leader sends, MB/s | 83 | 83 | 82 | 75 |
| It receives, MB/s | 19 | 20 | 20 | 20 |
| Proposal to applied, mean ms (44 to 52 before the kill) | 64 | 45 | 43 | 43 |

## The next bottleneck: routers that resend

That same run refused 1.4%, also before the kill, where 73e1cfb had refused nothing. At 5,000,000/s on 64 nodes, 9% were refused and p99 stayed at
4 to 13 s. In both, a few shards' leaders were stuck, refusing for `queued_operations` and `held_operations`. One that was profiled used 1.5 of its 4 cores.

A router resent a forward after 200 ms, and forgot the old one's ID. Once a leader was that far behind, its replies were void. The operations came again,
were by then committed, each needed a read of the store, and overflowed the limit on held operations. A router ignores the refusal of a resent
operation, and so sent it once more. A router now resends only when the leader has passed the forward or is silent.

| One hot shard offered 550,000/s, 8 cores in all, sleeping provers, one run each | Final per second | p99 |
| --- | --- | --- |
| Resend after a timeout | 278,000 | 3.7 s, rising |
| **Only when the leader has passed it** | 387,000 | 1.8 s, level |

A smaller one: when a node died, its callers resent a busy shard's whole backlog at once, which exceeded the fixed limit on queued operations. At 78,000/s
on one shard 7,426 were refused, and none once the limit grew with the backlog.

## The leader's link after all

I expected the router's fix to be enough, and prepared the next run at 5,000,000/s by lowering the nodes' cost ([one shard](one-busy-shard.md)). Four nodes at the same load
each had held through both kills. That rehearsal could not show the one resource that does not divide, although the roofline above names it. On 64 nodes, half of the load was refused from the
second second on, and the run was stopped after a minute.

| In its first 20 s | Measured | Limit |
| --- | --- | --- |
| Busy cores of a node, median | 2.1 | 4 |
| Busy cores of the provers | 168 | 376 |
| Proposal to result | **2.2 s** | 30 ms at 3,520,000/s |
| The leader sends | 77 to 158 MB/s, with 0.4 to 1.0 of its 6 cores stolen | It needs 152 MB/s for the log alone |
| A follower receives | 15 to 28 MB/s | It needs 38 |

The followers fell behind, so the nodes moved their streams to the only orderer that had not, which took more of the same link.

Relaying had been rejected for adding a hop to every commit. That was wrong: a commit needs two followers, and those can still get their entries directly.

| Design | |
| --- | --- |
| The leader names the entries, and the relaying follower takes them from its own log (chosen) | Raft's flow control stays per follower, and the two need not be at the same index. The last position identifies the entries |
| One message for both followers | Only when raft happens to send both the same range |
| Relay only large appends | A direct empty append overtakes them, is rejected, and makes raft probe. So all appends to a follower take its route |
| Always relay | A failed relay delays its follower, and that follower's nodes, until it is noticed. Below 8 MB/s nothing is gained for that |

A busy leader also tells the nodes to stream from the others. The nodes of one orderer had all had the same second choice unless their zone had an orderer, so that is now spread too.
With five nodes on one machine and 9 MB/s of log, the leader sent 18 MB/s, the relaying followers 13 to 20 and the other two 5.

The same 64 nodes again, one run each:

| | 5,000,000/s without relaying | With it | 4,000,000/s with it |
| --- | --- | --- | --- |
| Blocks proven per second, of 794, 794 and 635 | 430 | 750 | all |
| Proposal to result | 2,200 ms | 150 ms | 44 ms; 86 ms in the 2 s after the leader was killed |
| Wait for a prover | 74 ms | **370 ms** | 57 ms |
| Refused | half | about 8% | 0.035% |

The next limit was my sizing of the provers. I had counted 0.35 s of CPU time per proof, so 280 of 376 cores. They used only 255 while every shard waited for them: 376 workers at 750 proofs
a second are 0.5 s each, of which the proof takes 0.365. The rest presumably passes between a worker's offer and the arrival of its 2 MB job. Offering a worker shortly before it is free would hide that. It is not built,
and there was no further run with more provers. Shards that fell behind for this reason then also refused for `queued_operations` and `held_operations`.

At 4,000,000/s, the shards' counters put every refusal on two nodes. The host took 1.5 of the first one's 4 cores, so its jobs waited 400 to 800 ms. It handed its shard over and took it back, and the
second refused when it took that shard over. A node that is short of CPU at this load should stay without shards for longer.

| Per transfer | 73e1cfb | Now | Goal |
| --- | --- | --- | --- |
| Bytes that the leader sends | 42 | 16 | 21 |
| Bytes that the busiest orderer sends | 42 | 20 | 21 |
| Bytes that all five send | about 79 | 81 | half |
| CPU time of all five, µs | 3.2, on 24 nodes | 1.8, on 64 | 1.6 |

The bytes of the first column were measured at 3,520,000/s, before relaying; nothing had changed them since 73e1cfb. The sum cannot halve while a credit, with its 10 random bytes of ID, goes to four orderers and three nodes.
With one orderer down, streams were spread badly: one follower sent 130 MB/s and another 5.

## CPU

A follower's profile had 18% in system calls, 12% in the scheduler, 13% in proof verification, 11% in decoding and hashing credits, 8% in the garbage
collector, and 5% in encoding credits again for streams.

| Change | Reason |
| --- | --- |
| Proposals enter the log in batches 8 ms apart | A round costs 16 raft messages, five fsyncs, and one update and one fsync on each node. At 60,000/s there were 256 a second. The price is 4 ms on average |
| A follower does not acknowledge a new commit index | A quarter of those messages |
| Credits stay encoded in inboxes, streams and checkpoints, and are hashed as received | Decoded, they took three times the memory and were scanned by each collection |
| An append holds 2 MiB instead of 256 KiB | Raft sends the rest of a batch only after an acknowledgement |

Batching alone, at 60,000/s on one machine in three alternating pairs: the orderers use 1.83 to 1.94 cores without it and 1.45 to 1.52 with it, and the
p99 is no worse. The others were not measured apart. Together, at 2,560,000/s on 24 nodes, the orderers went from 8.2 to 5.4 cores, and their bytes did
not change: the goal of half is missed for both. At 60,000/s on machines of 2 cores they use 2.2 to 2.4 cores as before, probably because their heartbeats
to each other are now four times as frequent. Verifying 256 proofs a second on five orderers alone takes 0.45 cores.

The nodes are now the larger cost, and it grows with the history: 15 µs per transfer in the first half minute of 73e1cfb on 24 nodes, and 25 µs over three
minutes on 64. A profile there has 24% in index flushes and merges, and 18% in system calls.

## Memory

An orderer's memory had still been rising after 15 minutes. With 256 shards, which make four times the usual blocks, it is now 146 to 153 MB from 30 s to the
end at 9 minutes. `BenchmarkMemory` has 65 to 68 MiB of live heap from 10 to 70 minutes' worth of blocks. What had been rising was not isolated.

## Not built

| Option | Gain by calculation | Why not |
| --- | --- | --- |
| A denser credit: shared ID prefixes, account indexes instead of IDs | 27 to about 19 bytes | The hash needs the canonical bytes, so each orderer would decode and encode again. It does not halve the bytes |
| No digests of the other shards' segments in a stream | Half of the stream's bytes at 64 nodes | A node could no longer check its credits against the header |
| A tree over the digests | Most of that | It changes the header and all evidence |
| Plain files instead of Pebble for the log | 29 to 22 MB/s of disk | The disk is at 3% of its limit |
