# Where the time goes at 60,000 transfers a second

## The question for separate machines

At the full size, 64 shards seal 256 blocks a second, and one proof for each needs at least 51 cores. One machine of 32 cores
therefore measures a queue for provers, and hides everything else. With enough provers, which phase sets the p99 of a final receipt,
are the machines computing or waiting, and what gives way first when calls are single or the load rises?

## The runs

Commit 34da23f on separate virtual machines (AMD EPYC, shared hosts): 6 nodes of 8 cores, 5 orderers of 2, 112 prover cores and 6 generators
of 8. 40 million accounts, 64 shards, 3 replicas, fsync and TLS on every link, and Zipf payees (0.99). The proof was calibrated to 200 ms on an idle core of another
machine, which gave 240,444 iterations. The least round trip was 2 ms, through tunnels that use the machines' cores. Each run had 8 s of warm-up and 30 s of load,
or 20 s in the last four rows. No answer was wrong. The national peak's billion accounts and three regions were not run.

Each machine ran `test/breakdown` beside `pollard bench`. Phases come from the nodes' histograms, whose buckets are 25% wide (100% for reads and waits), so
they locate a delay but do not add up to the millisecond.

**The limit** is the wait for the block (125 ms typical, 248 at p99), one proof of 200 ms, five round trips and two fsyncs (12 ms): **337 ms typical and
460 ms at p99**. These cores took 399 ms for the typical proof, which makes the typical limit on them 536 ms.

| Offered a second | Final a second | p50 | p99 | p99 / limit | Proof p50; p99 | Blocks per proof | Node cores | Refused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000 streamed, 14 in a call, 30% across shards; three runs | all | 609, 597, 557 | 869, 810, 756 | 1.9, 1.8, 1.6 | 399–411; 485–579 | 1.0–1.1 | 8.4–8.6 | 0 |
| The same, and a node is killed | all | 564 | 818; worst second 984 | 1.8; 2.1 | 392; 499 | 1.0 | 7.2 on five | 0 |
| 60,000 single JSON calls | 51,200 | 660 | 983–1,005 at five generators; 57,800 at one | 2.2; 126 | 407; 639 | 1.1 | 12.7 | 0 |
| 500,000 streamed, 96% across shards | all | 654 | 953 | 2.1 | 418; 650 | 1.2 | 12.8 | 0 |
| 1,000,000, likewise | all | 734 | 1,085 | 2.4 | 426; 656 | 1.8 | 19.6 | 0 |
| 15,000 single JSON calls and 30,000 single reads | 14,250 | 635 | 884–912 at five; 10,200 at one | 2.0; 22 | 411; 573 | 1.1 | 14.8 | 0 |
| **60,000 and 120,000: what backends send** | **22,700** | **9,900** | **30,000**; 58% had no outcome in 10 s | **65** | 401; 701 | 1.2 | 29.2 | 5,070 |

## Phases

Each cell has the typical block, the slowest 1%, and then that p99 on the median node and on the last of the six. Replication runs beside the proof.

| Phase, in ms | 60,000 streamed, first run | Third run | 1,000,000 streamed | 60,000 single calls and 120,000 reads |
| --- | --- | --- | --- | --- |
| The block is open | 239; 268 (268, 268) | 242; 268 (268, 268) | 139; 266 (266, 267) | 211; 587 (460, 1,138) |
| A majority has the body | 6; 26 (14, 38) | 5; 9 (9, 18) | 15; 47 (34, 69) | 14; 4,302 (4,070, 5,228) |
| Waiting for a prover, and sending to it | 54; 232 (230, 244) | 13; 110 (107, 113) | 208; 505 (505, 507) | 80; 3,245 (2,089, 3,823) |
| The proof | 402; 612 (602, 646) | 392; 543 (543, 543) | 421; 671 (663, 685) | 396; 715 (681, 803) |
| From the proof until the leader has committed the block | 16; 65 (58, 74) | 15; 40 (34, 78) | 41; 273 (228, 345) | 22; 3,614 (2,763, 5,495) |
| Within that, an orderer's log write | 1; 9 | 1; 7 | 2; 27 | 1; 7 |
| A balance read, in the node | 6; 52 (29, 93) | 5; 25 (16, 44) | 15; 193 (132, 267) | 41; 7,551 (7,492, 7,878) |

## What the machines did

Shares of all cores' time. "Kernel" is the process's system calls, which send and write. "Other" is mostly the tunnels. "Stolen" is time that the host withheld.

| Load | Role | Computing | Kernel | Other | Waiting for the disk | Stolen | Idle | MB/s sent by each |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000 streamed, third run | Provers | **88%** | 2% | 2% | 0% | 2% | 6% | 0.7 |
| | Nodes | 13% | 5% | 13% | 1% | 7% | 60% | 10 |
| | Orderers | 12% | 6% | 16% | 1% | 8% | 57% | 1.6 |
| 1,000,000 streamed | Provers | **86%** | 2% | 3% | 0% | 5% | 4% | 0.6 |
| | Nodes | 33% | 8% | 11% | 2% | 7% | 37% | 95 |
| | Orderers | 25% | 10% | 20% | 1% | 8% | 34% | 37 |
| Single calls and reads | Provers | 61% | 1% | 1% | 0% | 5% | 32% | 0.5 |
| | Nodes | **50%** | 11% | 8% | 1% | 7% | 22% | 10 |
| | Orderers | 9% | 4% | 14% | 1% | 5% | 67% | 1.1 |
| | Generators | **46%** | 14% | 4% | 0% | 13% | 23% | 3.4 |

## Why the last were last

- **Streamed loads wait for the proof, and then for a free prover.** We sized the provers for proofs of 0.35 s. They took 0.40, so 256 proofs a second kept 102 of
  112 cores busy, and a queue formed. The three equal runs differ by 113 ms at p99, and their wait for a prover by 122 ms. Nodes, orderers and disks mostly wait.
- **The last node was on a slower machine.** In the first and third runs, the node from which the host withheld most (36% and 12%) was the last in replication,
  fsync and reads. It was 5 to 64 ms behind the median node at p99. The proof phases have almost no tail between nodes, since all share the provers.
- **A killed node** cost its shards 235 ms without acceptance, and 1,450 accepted transfers were dropped and resent.
- **A million streamed transfers a second fit on six nodes,** at 19.6 µs each. We chose that rate to find the limit, and did not reach it. The run had no reads, one region and 20 s.
  Blocks fill before their 250 ms, so shards need more proofs than the provers have, and that wait doubles. Ordering grows from 15 to 41 ms, with orderers of 2 cores
  whose threads waited for a core for a third of the time.
- **With single calls, the generator was last.** The host withheld 62% and 53% of one generator's cores in the two lighter runs, and it fell 46 s and 4 s behind its schedule.
  The other five saw normal latency. A merged report hides that, so check `schedule_lag_p99_ms` of each generator.
- **With the reads, the nodes starve their own protocol.** The orderers wrote as fast as ever and the provers were a third idle, yet replication and ordering took seconds
  as the nodes saw them, and shards changed leader 105 times without a fault. In a profile of one node, the event loops that do all ledger work had 6% of the CPU time, against 34% at a
  million streamed transfers. Allocation had 21%, background garbage collection 7% and growing goroutine stacks 7%. The generators were overloaded too, so this row measures both.

## What to speed up

1. **The cost of a call,** which is the only row far from the limit. Machines are busy there, so each call must do less, and the event loops must not queue behind calls.
2. **The load generator,** or no later figure for single calls can be trusted.
3. **The wait for a prover** at high rates, by sizing for the measured proof time and not the calibrated one.

Streamed payments at 60,000 a second are within twice the limit, and their typical one is 21 to 73 ms above the limit of these cores. What remains there is the proof, whose cost is fixed.

## What cluster version 5 costs

The fixes of losses and wrong answers add a write for each commit, a larger header and new rules in the leader. We ran them alternately with 34da23f on one
idle machine of 32 cores, with 40 million accounts, 30% across shards and no history location. No answer was wrong and nothing was refused.

| Load | Figure | 34da23f | Version 5 |
| --- | --- | --- | --- |
| 60,000 a second for 40 s on 64 shards, 92 in a call. Provers are short: 4.5 blocks per proof, proof p99 527–546 ms | Final p99, ms | 1,373, 1,341, 1,356 | 1,389, 1,356, 1,368 (c2eb24f) |
| | CPU seconds of the nodes | 205, 188, 185 | 190, 186, 193 |
| 250,000 a second for 20 s on 8 shards, in large batches. Proof p99 381–409 ms | Final p99, ms | 635, 648, 682 | 634, 648, 647 (cce106e) |
| | Cores of the nodes | 4.92, 5.45, 5.55 | 5.34, 5.51, 5.47 |

At 60,000 a second, version 5 was 1% slower in each pair, which is less than the range of either. A second series, of e315072, had 1,407, 1,340 and 1,371 ms against
1,536, 1,320 and 1,400. We saw no other difference.

## After the new path of a small call

The [call server](call-server.md), the [pipeline](call-pipeline.md), [batched reads](batched-reads.md), [shared forwards](forward-batches.md) and a cheaper generator replaced the row that was far from its limit. Each has its own
gain in its file. These runs are of 98c6996c against 34da23f, alternately on one idle machine of 32 cores, with 40 million accounts, 8 shards, 16 prover workers, real proofs, no TLS on the API and 15 s of load. Each commit used its
own generator, and that of 34da23f collapses too. No answer was wrong. We borrowed no separate machines, since one machine answered the question.

| Load | Figure | 34da23f | Now |
| --- | --- | --- | --- |
| 60,000 single JSON payments and 120,000 single reads | Final a second | 6,253; 1,861; 1,600 | All |
| | Final p99, ms | 85,852; 54,919; 65,307 | 581; 580; 578 |
| | Proof p99, ms | 1,568; 1,601; 1,831 | 343; 337; 343 |
| | Balance and receipt read p99, ms | Over 38,000 | 20 and 16; 20 and 17; 20 and 16 |
| | Cores of nodes and orderers | 13.4; 13.4; 11.7 | 5.5; 5.5; 5.4 |
| 250,000 in batches of 8,192 | Final p99, ms | 682; 603; 610 | 584; 601; 602 |
| | Cores of nodes and orderers | 6.7; 6.1; 5.8 | 5.2; 5.2; 5.1 |

**Latency is now the block and the proof.** The p99 of the wait for a block is 248 ms, and that of the proof 340 ms on these busy cores. The final p99 is below their sum. It is 1.26 times the limit of 460 ms, which assumes a proof of 200 ms.

**The nodes' CPU** at that load, with TLS and 192 connections: 5.0 cores, or 28 µs for each of the 180,000 calls, fixed costs included. The orderers used 0.8. This is one profile of 6 s, by the innermost package of each stack. Provers slept, and
everything ran on 15 cores of a busy machine, where the generators fell 97 ms behind and 4% of the reads were shed.

| Part | Share |
| --- | --- |
| The HTTP/2 server, with its system calls and TLS | 36% |
| Tokens, admission and the gateway's handlers | 13% |
| JSON and conversions | 11% |
| Leaders, execution and Merkle trees | 8% |
| Replicas, the ordering client and the dispatcher | 6% |
| Links between processes | 6% |
| Reads below the gateway | 6% |
| The scheduler | 5% |
| Stores and indexes | 4% |
| Routers | 4% |
| Garbage collection in the background and in assists | 2% |

**A failure at that load** raises the worst second's p99 from about 600 ms to 749 and 764 ms for a killed node, and to 765–790 ms for a paused one. A third run with a kill had 930 ms, while the host withheld 55 s of CPU time. The goals
are rises of 150 and 250 ms, so the kill is at or just above its goal. Our first runs showed almost no rise: they measured 15 s, and both faults fell outside that window. The nodes' memory at the start gave it away.

**Larger loads** ran the same way on f5b52073. The first is an eighth of a national peak from a standing start: 125 million accounts, 96% across shards, 125,000 payments and 250,000 reads a second, a tenth of them singly.

| Load | Figure | 34da23f | Now |
| --- | --- | --- | --- |
| An eighth of the national peak | Final a second | 21,900; 39,200; 50,900 | All, with no refusal |
| | Final p99, ms (goal 750) | 50,627; 12,296; 12,198 | 622; 630; 649 |
| | Balance read p99, ms (goal 25) | Over 11,000 | 25; 26; 26 |
| | Cores of nodes and orderers (goal 6) | 19.8; 18.3; 15.6 | 5.7; 6.0; 6.2 |
| 400,000 streamed on 64 shards for 20 s, 30% across them | Final p99, ms | 1,565; 1,648; 2,159 | 1,573; 2,046; 1,855 |
| | Refused | 0; 0; 1.3% | 0; 0.5%; 0 |
| | The nodes' CPU for a transfer, µs (goal 6) | 16.7; 16.8; 18.3 | 15.0; 16.2; 16.2 |

The last row is far from the 7.4 µs that [the profiles](cost-of-a-transfer.md) gave on a few cores with sleeping provers. Here provers occupy every core and its sibling thread, there are 64 shards, and the gateway is included. We have not
separated those causes. The two columns also differ in method: 34da23f's is the processes' whole CPU time over all transfers, start included, and ours the mean over the generator's run. So this load shows no clear gain. The new rules and the
statement index took back part of what the tuning saved, and the provers set the latency in both.

**What is left**, in order: callers that resend without a limit [keep a node saturated](overload.md); a streamed transfer on 64 shards costs over twice its goal; a read's p99 has no margin; [holds and refunds](cost-of-a-transfer.md) cost almost
twice their goal; and a busy host still doubles the final p99, through the proofs.

## After the work on the national peak

[The whole target](national-peak.md) has its own tables. These runs are of 9b520c0b against 34da23f, alternately on one idle machine of 32 cores, with 8 shards, real proofs and 12 to 15 s of load. No answer was wrong.

| Load | Figure | 34da23f | Now |
| --- | --- | --- | --- |
| An eighth of the national peak, from a standing start | Final a second | 33,300; 37,700; 42,200 | All, with no refusal |
| | Final p99, ms (goal 750) | 49,414; 8,172; 13,091 | 637; 632; 613 |
| | Balance read p99, ms (goal 25) | Over 24,000 | 24; 24; 24 |
| | Cores of nodes and orderers (goal 6) | 17.0; 16.5; 17.5 | 5.9; 5.9; 5.6 |
| | The nodes' memory, GiB | 19.4; 20.9; 20.8 | 12.9; 13.3; 12.9 |
| 250,000 in batches of 8,192 | Final p99, ms | 620; 612; 624 | 581; 563; 588 |
| | Cores of nodes and orderers | 6.1; 5.8; 5.8 | 5.2; 5.1; 5.5 |
| 60,000 single payments and 120,000 single reads | Final p99, ms (goal 650) | Not run again | 586; 598; 596 |
| | Proof p99, ms | | 343; 355; 354 |
| | Balance read p99, ms (goal 20) | | 20; 20; 21 |
| | Cores of nodes and orderers | | 5.7; 5.8; 5.9 |

So the work gained little on 8 shards, where single calls even took 0.3 cores more than before, on another host. Its gains are in what grows with the shards and the nodes.

Three runs with a killed and a paused node then landed on a host that withheld 460 to 830 s of CPU time in each run of 98 s. In five of those six loads the nodes shed 35 to 60% of the reads, and the generators fell 0.5 to 1.6 s behind. No answer was wrong. They show nothing about the
faults, and we did not keep their final latencies.

We repeated them on beb210aa, where the host withheld 41, 21 and 4 s. Every payment was final, and no answer was wrong. The last two rows have 64 shards, 40 million accounts and 60,000 streamed transfers a second.

| Figure | Three runs | Goal |
| --- | --- | --- |
| The worst second's p99 with a killed node, ms (about 600 without) | **854; 755; 834** | 150 more |
| With a paused node, ms | 802; 798; 750 | 250 more |
| `pollard totals`, s | 0.62; 0.61; 0.57 | 2 |
| A change of the limit rules, here of the UTC offset, s | 1.34; 1.24; 1.23 | 2 |

**The kill misses its goal, and may have become worse:** it was 749 and 764 ms on a quiet host before this work. The series were not alternated, so we do not know. The first run also had 4,070 failed reads. Small calls now wait up to 5 ms for a shared forward, and repeats of slow
reads have a budget. We have tested neither as the cause.
