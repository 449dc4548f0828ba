# CPU time of nodes and orderers at 60,000 transfers/s

## Problem

On separate machines, nodes and orderers used 7.8 cores at the peak (commit 73e1cfb), and the goal was half of that. Instead the
[new shard core](shard-core.md) and failover had added to it: on one machine the nodes used 27 to 42% more.

## Method

Consecutive runs on a shared host differ by 20%, which hides every change below. So the variants ran **at the same time on the same 8 cores**, each
with its own cluster at a quarter of the size: 3 nodes, 16 shards of 625,000 accounts, 15,000 transfers/s, `GOMAXPROCS=4`. Two such runs agree
on a ratio within 3 points. CPU time is from `schedstat`, over 5 or 6 s. Provers slept instead of squaring, and so every block had its own proof
without 70 prover cores. They still re-executed, and nodes and orderers still verified. These runs compare CPU time and are no latency results.

## Roofline

6 nodes of 4 cores and 5 orderers of 2, each on its own machine, with 64 shards and 40 million accounts, after the changes. Each row adds one kind of work, in one run.

| Load | Nodes | Orderers | Added cores | For |
| --- | --- | --- | --- | --- |
| 1 transfer/s | 0.9 | 0.4 | 1.3 | Ticks, and heartbeats: 1,200 a second between nodes and 1,200 from orderers |
| 2,000/s, a batch every 125 ms | 2.7 | 1.5 | 2.9 | 256 blocks a second, at 11 ms each |
| 60,000/s, a batch every 10 ms | 4.0 | 1.7 | 1.5 | The transfers: 26 µs each over three replicas, in blocks too small to amortize cache misses |
| 60,000/s, a batch every millisecond | 5.2 | 1.7 | 1.2 | 740 more batches a second, at 1.6 ms each: a batch becomes six requests, and about one forward per transfer |

A block costs about 30 messages, 6 verifications of its proof at 0.3 ms, 3 fsyncs of its body and half an ordering round, which has 11 fsyncs. On these
virtual cores a message costs far more than its bytes: a write, two reads and, in an idle process, about five context switches.

**So 3.9 cores are out of reach of this design:** the first two rows are 4.2 with almost no transfers. They follow from blocks of 250 ms on 64 shards, a proof
that every orderer checks, and failure detection within 125 ms. Fewer, larger ordering rounds or client batches would each save CPU time by adding latency.

## Each change

Cores without and with it, in two runs.

| Change | Nodes | Orderers | Kept |
| --- | --- | --- | --- |
| A timer slack of 1 ms | 1.73 → 1.53, 1.73 → 1.55 | 0.89 → 0.72, 0.88 → 0.73 | Yes. Accepted p50 rose by under 0.1 ms |
| 0.4 ms instead of 1 ms | 1.40 → 1.45, 1.25 → 1.32 | 0.70 → 0.72, 0.66 → 0.70 | No |
| Periodic tasks run at multiples of their interval | 1.35 → 1.33, 1.44 → 1.41 | 0.70 → 0.67, 0.72 → 0.69 | Yes |
| So do the transport's pings and the disk check | 1.57 → 1.51, 1.62 → 1.62 | 0.72 → 0.68, 0.76 → 0.70 | Yes |
| Routing loops get short tasks, with `GOMAXPROCS=32` | 1.39 → 1.27, 1.31 → 1.19 | | Yes. No effect with 4, or at 80,000/s |
| One routing loop instead of 8, with `GOMAXPROCS=32` | 1.55 → 1.39, 1.55 → 1.37 | | No: the row above gains nearly as much, and does not limit routing to one core |
| Forwards of up to 2 KB are short, at 80,000/s | 1.49 → 1.44, 1.50 → 1.48 | | No: within the noise, and it serializes more work |
| A standby hashes 4,096 accesses at a time (commit 4c448f4) | 1.58 → 1.55, 1.60 → 1.59 | | No: see below |
| The whole heap in huge pages, by `madvise` every second | 1.43 → 1.46, 1.41 → 1.56 | 0.68 → 0.72 twice | No |
| No yield before a write to a peer | 1.35 → 1.37, 1.33 → 1.31 | 0.67 → 0.67, 0.68 → 0.67 | No |

| An idle cluster of 3 nodes and 64 shards | Nodes | Orderers |
| --- | --- | --- |
| Before; 73e1cfb used 0.34 and 0.37 | 0.50 | 0.51 |
| Timer slack | 0.40 | 0.41 |
| Aligned periodic tasks | 0.28 | 0.33 |
| Aligned pings, in a later run | 0.25 → 0.19 | 0.28 → 0.19 |

**Timer slack.** Go's profiler does not sample the runtime's monitor thread, so the largest single cost was in no earlier profile. `perf` showed it: 8% of a node and
12% of an orderer. That thread sleeps for 20 µs at a time whenever a goroutine runs, and the kernel's timer slack is the only setting that reaches it.
A thread needs a privilege to change another's slack, and `syscall.AllThreadsSyscall` fails in a build with cgo. So the process sets its own and executes itself
again, for 20 ms at each start. The price: a timer may fire up to 1 ms later, and a thread in a system call keeps its scheduler slot that much longer.

**Alignment.** A wakeup of an idle process costs more than a tick's work. With synchronized clocks the peers' heartbeats also arrive together, so separate
machines may gain less than these figures. The timeouts count the same ticks as before. But a heartbeat that always arrives just after a tick makes detection take
the full 125 ms, where a random phase gave 100 to 125 ms.

**Short tasks** used to share one worker for all loops, which put the monitor behind whatever shard was in its group. Groups are now by the loop's name, so routers could join.

**The standby.** It re-executes a block in 2.5 to 3.7 µs per transfer, and with deferred hashing in 1.7 to 2.5 µs (`BenchmarkBlock`, blocks of weight 300). I expected half,
but the lower levels of the tree are not shared, and their cache misses dominate. Under 2% of a node did not justify 70 lines and about 3 ms more in each failover.

## Result

The separate machines above, 20 s after 8 s of warm-up, alternating, with no refusal or wrong answer.

| | Nodes | Orderers | Together | Accepted p99, ms |
| --- | --- | --- | --- | --- |
| 73e1cfb | 5.5, 5.3, 5.2 | 2.4, 2.4, 2.3 | 7.9, 7.7, 7.5 | 6.2, 6.6, 8.5 |
| Before these changes (6c50817), one run | 6.1 | 2.1 | 8.2 | 8.2 |
| After | 5.2, 5.3, 5.1 | 1.8, 1.7, 1.7 | 7.0, 7.0, 6.8 | 7.3, 8.6, 9.3 |

Accepted p99 is 1 to 2 ms above that of 73e1cfb in each pair. The one run without the timer slack is too, and the cause was not isolated.

[The figures for one machine](earlier-figures.md#one-machine) have the nodes 0 to 13% above 73e1cfb at 60,000/s, and the orderers a quarter below it.
Profiles of both commits at the same time on saturated cores, with `GOMAXPROCS=32` and without the monitor thread, had 25.3 and 32.0 s in the nodes:

| Added | Seconds |
| --- | --- |
| Routers on their own loops, with encoded forwards and replies | 1.3 |
| The standby | 1.1 |
| `net/http` instead of grpc-go for the stream | 1.1 |
| The monitor and its heartbeats | 1.0 |
| Progress reports and copies of proofs in flight | 0.5 |
| Spread thinly | 1.7 |

An earlier comparison had single calls and the highest rate far below 73e1cfb. That did not repeat on a host with little CPU steal.

At 500,000/s the nodes still use 30% more than on 73e1cfb, or 25 s in a run of 14 s, and the provers get 5% less. About half of that is the standbys:
in alternating runs the nodes used 114, 102 and 97 s without them, and 120, 116 and 113 s with them. Such a short run builds them, replays blocks until the
rate's average exceeds their limit, and builds them again after the load. The other half was not isolated at that rate.

## Not built

| Option | Gain by calculation | Why not |
| --- | --- | --- |
| Bodies overwrite a zero-filled segment, so that an fsync changes no metadata | Up to 6% of a node: such an fsync takes 70 µs of CPU time, and an append 350 µs | Every byte is written twice, and recovery and copies depend on a segment's size |
| Both powers of a proof's check in one pass | 3% of the total | `math/big` does not export Montgomery multiplication |
| Heartbeats without unchanged statuses | About 1% of a node | A lost message would need repair |
