# Earlier figures

This was the whole of the manual's performance page before release 5. It covers seven commits and several kinds of machine, and "now" means the commit that each section names.
34da23f is release 4. [Performance](../docs/performance.md) has the current figures.

Unless stated: 40 million accounts, 64 shards of 3 replicas, 5 orderers, 30% cross-shard, Zipf payees (`--skew 0.99`),
`--proof-time 200ms`, and the streaming API, with fsync, mutual TLS and every index on. The load is open-loop, latency counts
from each transfer's scheduled time, and every answer is checked. No run had a wrong answer, and none had a refusal unless
one is shown.

All machines are virtual, on shared AMD EPYC hosts. `--proof-time` is calibrated on an idle core, to 188,000–213,000 iterations, and
**a proof takes 1.2 to 2.7 times as long on these busy ones**, so the measured proof time stands beside each figure. Separate machines talk
through tunnels that use their CPU. A bare TCP echo between them takes 2 to 4 ms, and 5 to 10 ms at p99.

## One payment or read in each call

Wallet backends send this traffic: 60,000 payments and 120,000 reads a second, of which half are balances and half receipts. These runs have one machine of 32 cores,
8 shards on 3 nodes, 16 prover workers and four generators. Each row has three runs of 12 to 26 s on commit 98c6996c or its parent.

```
scripts/benchmark checkout
scripts/benchmark checkout-grpc --connections 16
scripts/benchmark statements --connections 16
scripts/benchmark node-killed
```

| Load | Final p99, ms | The worst second's | Balance read p99, ms | Cores of nodes and orderers |
| --- | --- | --- | --- | --- |
| JSON, without TLS on the API. The proof's p99 is 337–343 ms | 581, 580, 578 | 597, 614, 594 | 20, 20, 20 | 5.4–5.5 |
| The same on 34da23f with its own generator, which finalizes 1,600 to 6,300 a second | 85,900, 54,900, 65,300 | | 38,400–52,400 | 11.7–13.4 |
| gRPC with TLS, on 192 connections | 591, 596, 592 | 605, 612, 605 | 19, 19, 19 | 6.7–6.8 |
| JSON with TLS, on 240 connections, and 6,000 statement pages of 20 entries | **1,116**, 590, 624 | 1,369, 642, 660 | **72, 22, 25** | 9.1–9.5 |
| JSON with TLS, and a node is killed | **779**, 633, 626 | 930, 749, 764 | 61, 29, 31 | 6.5–7.7 |
| JSON with TLS, and a node is paused for 3 s | 611, 607, 601 | 783, 790, 765 | 46, 28, 27 | 6.2–6.5 |

The host withheld CPU time during the first run with statements and the first with a kill, in which 1,364 reads failed. A page's p99 was 389, 34 and 48 ms.
Batches of 8,192 at 250,000 transfers a second have a p99 of 584–602 ms on 5.1–5.2 cores, against 603–682 ms on 5.8–6.7 for 34da23f.

## A national peak

A billion accounts, in [three regions](../docs/regions.md) that are 30, 60 and 70 ms apart, on 24 nodes of 8 cores, 5 orderers of 4 and 312 prover cores. The load steps from 100,000 to 1,000,000 payments a second and stays for 10 minutes, with 96% across shards and two reads for each
payment. This is one run of commit c8c6f4c2, in which a proof took 380 ms, and 485 ms at p99. Twelve machines, four in each region, ran both of these commands, each with its own `--partition`:

```
FLAGS="--skew 0.99 --cross-shard 0.96 --retry-refusals --partition-count 24 --duration 600s"
pollard bench $FLAGS --rate 8333 --read-rate 16666 --interface json --batch-size 1 --warmup 20s
pollard bench $FLAGS --rate 75000 --read-rate 150000 --interface grpc --batch-size 50 --whole-calls
```

All 600 million payments became final, and no answer was wrong. **Bold** misses the goal, which assumes proofs of 0.2 s. The [journal](national-peak.md) has the causes.

| | Single calls | Calls of 39 | Goal |
| --- | --- | --- | --- |
| Final p50, ms | 727 | 945 | |
| Final p99 with the faults below, ms | **1,147** | **2,024** | 900 |
| Balance read p99, ms | **395** | **505** | 100 |
| Temporary refusals, mostly in the step | **0.006%** | **0.07%** | 0 |
| The worst second's p99 when a node is cut off, s | 1.1 | **1.3** | 1.2 |
| When the ordering leader is killed | **1.3** | **1.7** | 1.2 |
| When its region is cut off for 60 s; after that returns | **2.7; 3.1** | **2.9; 3.3** | 2 |

A call ends with the slowest of its shards, so smaller calls have a lower latency. At this rate, a node with an empty disk had only 3 of its 8 replicas back after 73 s.

## Latency through a failure

![Final p99 through six faults, on 73e1cfb and on 8ccbb1c](../docs/images/failover.png)

The **excess** is the p99 of the transfers scheduled in the worst second, minus the fault-free p99 of the same run, in ms. Each figure
is the worst of at least five faults, with the SDK and 0.2 s proofs unless stated. **Bold** misses the goal, and an empty cell is unmeasured. No answer was wrong, and the SDK got no refusal.

| Event | 73e1cfb | Goal | Now | JSON calls through HAProxy | 1 s proofs | 3 s proofs |
| --- | --- | --- | --- | --- | --- | --- |
| None: the fault-free p99 | 694–704 | 580 | **630–663** | 628–662 | 2,108 | 5,404 |
| None: the worst second | 16–83 | | 9–16 | 9–19 | 67 | 227 |
| A node is killed | 539 | 150 | 34 | 49 | 1 | **424** (3 faults) |
| A node is paused, cut off or without power | 937 | 250 | 135 | 66 | 51 | 233 |
| A zone is cut off | 1,586 | 400 | 194 | 194 | 333 | **705** (3) |
| A planned restart or drain, a replica move, or a node gets its shards back | 697 | 50 | 42 on steady machines; **452** while one stalled | 41; **390** | **72** | **353** (2) |
| A prover is killed, paused or ten times slower | 157 | 300 | 63 | 49 | 57 | **734** (2) |
| The ordering leader is killed | 35 | 100 | 8 | 6 | | |
| It is paused | 314 | 250 | 104 | 94 | | |
| It gets SIGTERM | 38 | 30 | 3 | 9 | | |
| A node's packets are delayed by 200 ms, after 3 s | 917 | 100 | 44 | 36 | | |
| The ordering leader's packets are delayed by 150 ms, after 3 s | 356 | 100 | 2 | 4 | | |
| A node's disk is capped at 20 operations a second, after 3 s | 99 | 100 | 38 | 30 | | |
| The same, for callers of that node: receipts; reads | 3,620; 4,091 | 100 | 24; 83 | | | |
| A node is killed at 400 million accounts | 2,636 | 150 | 106 | 126 | | |
| Three regions, 30, 60 and 70 ms apart, above one region's p99 | 144 | 70 | 62; **77** with 120 prover cores | 60; **80** | | |
| One of them is cut off, above that: one without a leader (4 faults) | 1,321 | 600 | 235 | 227 | | |
| The same for the leader zone (3 faults) | 1,995 | 600 | **1,002** | **984** | | |
| The same with 16 shards, so that no proof waits for a worker (3 faults) | | 600 | **701** | **683** | | |

- A killed or silent node's shards accept again after 150 to 280 ms. Up to 1,600 accepted transfers are dropped and resent, less than one block for each of its shards.
- A planned change drops nothing, and pauses a shard's acceptance for up to 62 ms on steady machines. In one run a node's virtual machine stalled repeatedly for 70 s:
  six planned changes then cost 42 to 452 ms, with pauses of up to 417 ms.
- After one cut of seven, a few JSON calls waited 480 ms longer as the node returned. Leaders that return to a distant leader zone cost up to 370 ms.
- 3 s proofs take 3 to 5.5 s depending on the machine, so a job that moves to a spare one can lose more than the fault itself costs.
- Finality pauses for 76, 189 and 35 ms when the ordering leader is killed, paused and stopped. Without a fault the longest pause is 31 ms.
- In the 3 s before a slow link or disk is left, the excess reaches 950 ms. A caller that keeps using a node with delayed packets pays about 450 ms.
- The fault-free p99 above is from the start of each run. Two whole runs of 3 minutes, at 8ccbb1c, had 666 and 676 ms.
- In 30 minutes without a fault, no leader changed. p99 and p99.9 were 665 and 715 ms, against 690 and 749 ms for 73e1cfb at the same time on the same machines.
  That was a small cluster: 6 shards on 3 nodes at 5,625 transfers/s, the peak's rate per shard. At full size only 6 minutes were run, with a p99.9 of 728–736 against 772–781 ms.
- The six nodes use 5.2–6.2 cores and 7.9 GiB, against 6.0–6.6 cores and 6.4 GiB on 73e1cfb. At 400 million accounts they use 46 GiB against 34.

The cluster is separate virtual machines in 3 zones: 6 nodes of 4 cores, 5 orderers of 2 and 120 prover cores, with 40 million accounts and
`pollard bench --rate 58800 --skew 0.99 --retry-refusals`, beside 1,200 JSON calls a second. 1 s proofs run 16 shards at a quarter of that load, and
3 s proofs 3 shards on 88 prover cores. A zone includes 16 prover cores. Regions use `set-leader-zone` with the callers in that zone, and have 48, 56 and 56 prover cores.
The plot, the 1 s column, a silent node at 3 s, and the rows for provers, the ordering leader, slow machines and 400 million accounts are of commit 8ccbb1c. The column of 73e1cfb has 1 to
9 faults in each row. All figures precede the [timeouts for slow machines](../docs/architecture.md#slow-machines), and the current HAProxy file. Machines differ by up to a factor of two in speed. The [journal](measuring-failover.md) has every fault and the causes of the misses.
`scripts/benchmark` injects kills and pauses on one machine.

These were last measured on 73e1cfb, at 60,000 transfers/s on 8 nodes unless stated:

| Fault | Times | Effect |
| --- | --- | --- |
| Node restart | 4, and 1 | Ready in 1.2 s with 24 replicas, and in 6.7 s with 64 replicas and 108 million transfers |
| Power loss on one node, then on all machines for 3 s; a lost zone; a destroyed node | 1 run | No violation, and the audit passes. After the total loss, finality pauses for 6.2 s |
| With 6 nodes: power loss during checkpoints, snapshots and index writes; crash loops; one-way partitions; slow, full, old, empty and damaged disks; wrong clocks | 4 runs | No violation, and the audit passes |
| All provers paused for 5 minutes | 1 | Refusal p99 is 9.5 ms, and latency is normal 1 s after their return |
| The same on one machine, where provers are short | 1 | Memory stays at 6.1–6.4 GiB, refusal p99 is 3.3 ms, and every accepted transfer becomes final. Refusals end within about 2 s of their return; p99 is then 1.7–2.1 s for the 20 s observed, against 1.2 s before |

## Latency by proof time and load

This section was measured on commit 73e1cfb, at 60,000 transfers/s on separate machines: 8 nodes of 4 cores, one proof per block, a batch every millisecond, runs of 12 to 14 s.

```
pollard bench --rate 60000 --skew 0.99 --warmup 5s --duration 12s
```

| Proof time | Prover cores | Runs | Measured proof p99 | Final p99 | Above the proof | Payee's read, above the proof | Accepted p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2 s | 128 | 4 | 443–457 ms | 659–676 ms | 213–225 ms | 221–240 ms | 6.8–10.7 ms |
| 1 s | 560 | 1 | 2,015 ms | 2,226 ms | 211 ms | 250 ms | 10.8 ms |
| 3 s | 1,568 | 1 | 6,148 ms | 6,434 ms | 286 ms | 278 ms | 15.5 ms |
| 3 s, 20 shards | 560 | 1 | 5,926 ms | 6,316 ms | 390 ms | 414 ms | 10.8 ms |

The third row has no refusal count. The last one misses the goal of 300 ms above the proof, for a cause that was not isolated.
Accepted p99 lies 1 to 5 ms above the echo's, and meets its goal of 10 ms in three of the seven runs.

| Uneven load, one run of 8 s each | Flag | Final p99 of all accounts |
| --- | --- | --- |
| None, on the same cluster | | 658 ms |
| One account receives half | `--hot-payee 0.5` | 692 ms |
| One account pays half | `--hot-payer 0.5 --max-amount 1` | 663 ms |
| Four shards carry 80% | `--hot-shards 4` | 680 ms |
| 98% cross-shard | `--cross-shard 0.98` | 648 ms |
| From idle to peak at once | `--warmup 0s` | 667 ms |

## Throughput on separate machines

64 nodes of 4 cores, orderers of 6, 376 prover cores and thirteen generators, one run each. The closing balances of 650,000 accounts are checked.

```
pollard bench --rate R --partition I --partition-count 13 --skew 0.99 --skew-per-shard --batch-interval 10ms --checked-accounts 50000
```

| Offered per second | Length, after 10 s of warm-up | Final per second | Final p99 | Proof p99 | Refused |
| --- | --- | --- | --- | --- | --- |
| 3,520,000, before followers relayed the log; 512 prover cores | 190 s | **3,520,000** | 771 ms | 410 ms | 0 |
| 4,000,000 | 180 s | **4,000,000** | 840 ms | 455 ms | 0.035% |
| 5,000,000 | stopped after 15 s | about 4,500,000 | 2 to 9 s | | about 8% |

The first two runs lost the ordering leader and then a node. In the first, those seconds had a p99 of 873 and 718 ms. In the second, one node lost 1.5 of its 4 cores to its host throughout.
The refusals came from that node and from the one that took over its shard, and the worst seconds, 2.3 and 2.7 s, coincide with them and with the two losses. Transfers in a failed leader's open block
are reported dropped. The step from idle to these rates is partly refused during the warm-up. With this code, those faults are unmeasured at 2,560,000/s and at 5,000,000/s.

**Five million a second is not reached.** It needs 794 proofs a second, and these provers made about 750. A worker is also occupied while its job of 2 MB arrives, so
provide about 0.6 prover cores per proof a second, not the proof time alone. Whether that suffices has not been measured.

| At 4,000,000/s | Sends | Per million transfers a second |
| --- | --- | --- |
| The ordering leader | 65 MB/s | 130 Mbit/s |
| The busiest follower | 80 MB/s; 130 to 145 with one orderer down | 160; 290 Mbit/s |
| A node | 33 MB/s, mostly to provers | 4.2 Gbit/s over all nodes |

**Scaling is below linear.** A transfer costs 4 nodes 15.6 µs of CPU time, in a run of 35 s at 78,000/s each, and 64 nodes 20.6 µs, which is 76% of the efficiency. Each node
receives every header, and each generator talks to every node. Scaling at each size's highest rate, whose goal is 90%, is unmeasured.
At 2,560,000/s with provers that sleep, the orderers use 5.4 cores against 8.2 on 73e1cfb, and send as many bytes in all. Both miss the goal of half.

### One merchant

Four nodes of 8 cores, 8 shards, 5 million accounts, 48 prover cores and two generators. One run of 25 s, after 10 s of warm-up.

```
pollard bench --rate 270000 --partition I --partition-count 2 --skew 0.99 --hot-payee 0.93 --batch-interval 10ms
```

**The merchant's shard receives 502,000/s with no refusal**, in one account per generator. Final p99 is 954 ms, and proof p99 622 ms. That shard also executes 70% of the debits.
Its leader uses 3.3 cores and sends 137 MB/s. The step from idle to this rate is partly refused for 5 s.

### Ten times the accounts

The goal is 400 million accounts and 600,000/s with random IDs for 30 minutes, which has not been run. A smaller cluster on one 32-core machine has the same accounts per
shard and about the same load per node, and reaches the same history per shard in 14 minutes:

```
GOMAXPROCS=4 UP_FLAGS="--accounts 50000000 --shards 8 --prover-workers 4" scripts/benchmark --rate 160000 --skew 0.99 --random-ids --duration 840s
```

Nothing is refused. The p99 of each 28 s is 749 ms at first, and 616 to 700 ms from then on. The three nodes' anonymous memory is 7.6 GiB after one minute, and 8.1 to 8.2 GiB from the sixth.

## One machine

The whole cluster and the generator on 32 cores, with 3 nodes and a prover worker on each core. Provers are the limit: they make 60 to
100 proofs a second for 64 shards, and a proof covers 3 to 5 blocks.

```
scripts/benchmark --rate 60000 --skew 0.99 --warmup 6s --duration 30s
```

| Three alternating runs | Commit 1a356d4 | Commit c1ba52b (cluster version 4) |
| --- | --- | --- |
| Final p99 | 1,203, 1,183, 1,149 ms | 1,220, 1,188, 1,161 ms |
| Proof p50; blocks per proof | 368, 372, 322 ms; 3.7–3.9 | 388, 357, 327 ms; 3.8–4.0 |
| Accepted p99, at 94 to 97 transfers per call | 11, 10, 10 ms | 11, 10, 10 ms |
| CPU time of the nodes; of the orderers | 130, 113, 111 s; 41, 36, 36 s | 122, 120, 117 s; 37, 36, 36 s |

With reads, and with overload:

```
scripts/benchmark --rate 60000 --skew 0.99 --warmup 6s --duration 12s --read-rate 2000
scripts/benchmark --rate 500000 --skew 0.99 --warmup 6s --duration 8s
```

| Three alternating runs | Commit 73e1cfb | Commit 297c8e9 |
| --- | --- | --- |
| **60,000/s:** final p99 | 1,460, 1,304, 1,203 ms | 1,278, 1,317, 1,280 ms |
| Proof p50 | 452, 422, 355 ms | 420, 425, 412 ms |
| Accepted p99 | 13, 9, 9 ms | 11, 10, 10 ms |
| Read p99: balances; receipts | 15, 11, 11 ms; 11, 9, 8 ms | 12, 12, 12 ms; 10, 10, 10 ms |
| CPU time of the nodes; of the orderers | 71, 62, 58 s; 34, 32, 31 s | **75, 76, 76 s**; 25, 25, 25 s |
| Nodes' memory | 5.2–5.3 GiB | **6.7–6.8 GiB** |
| **500,000/s offered:** final per second | 402,000, 422,000, 402,000 | 401,000, 408,000, 426,000 |
| Final p99 | 2.3, 2.3, 2.4 s | 2.2, 2.2, 2.3 s |
| Refused | 22%, 16%, 22% | 21%, 19%, 16% |
| CPU time of the nodes; of the orderers | 88, 87, 89 s; 27, 26, 26 s | **119, 119, 118 s**; 19, 19, 19 s |

The standbys take 1.2 GiB of the added memory, and about half of the added CPU time at 500,000/s. The next table has runs of 12 s without reads, on a host that withheld up to 13% of the CPU time.
Both clusters have the same proof cost and generator (`SERVER=OLD_BINARY UP_FLAGS="--prover-workers 7"`).

| Three alternating runs | Commit 86d206a | Commit 7ae1ed3 | Ratio of the medians |
| --- | --- | --- | --- |
| Final p99 at 60,000/s | 2,112, 2,015, 2,099 ms | 1,717, 1,732, 1,320 ms | 0.82 |
| Its accepted p99 | 12, 43, 17 ms | 69, 50, 12 ms | **2.9** |
| Final per second, of 500,000 | 121,000, 227,000, 341,000 | 413,000, 342,000, 468,000 | 1.8 |
| Its p99 | 22.0, 8.1, 5.5 s | 2.2, 2.7, 2.1 s | 0.27 |
| Its refusals | 67%, 64%, 36% | 18%, 33%, 9% | |

The following runs were measured on 73e1cfb.

| Run, with a proof p50 of 240 to 400 ms | Result |
| --- | --- |
| 60,000/s for 10 minutes | p99 1,268 ms, which **misses the goal of 1 s**: a shard waits about 0.9 s for its turn and 0.4 s for its proof. Latency is flat, and so is memory, at 7.2–7.5 GiB |
| 480,000/s, three runs | All final, p99 1.3–1.5 s |
| 1,300,000/s offered, alternating with those | 539,000–541,000/s, p99 2.5 s, refusal p99 103–139 ms. Other hosts gave 75–85% of their maximum, since generators and refusals take cores from the provers |
| 600,000/s with `--retry-refusals` | 559,000/s, p99 3.2 s |
| `--random-ids` at 300,000/s, three pairs | 1–9% less CPU time |
| 400 million accounts at 300,000/s, three pairs | From 8% less to 6% more CPU time. Nodes use 34 GiB |
| `--interface sdk`, `grpc` and `json`, batched, at 60,000/s | p99 933, 1,053 and 1,093 ms |

With random IDs, one replica's duplicate check costs 0.4, 0.6 and 1.0 µs after 1, 16 and 80 million transfers; 16 million is its share of
a billion. Its heap stays flat, and it opens in 0.1–0.7 s. With a cold page cache, the first block's check takes 70 ms.

### Half a million a second

**It does not hold for 5 minutes.** With `--rate 500000 --skew 0.99 --warmup 10s --duration 300s`, 392,000/s are final at a p99 of 2.3 s, and 22% are refused. A host that
withheld 12% of the CPU time gave 313,000/s. The provers are the limit: the load needs 79 proofs a second, each costs 0.36 s of CPU time while all cores are busy, and the other processes use 9 cores.

### Beside TigerBeetle

Pollard makes **1.7 to 2.2 times** TigerBeetle's rate, which misses the goal of 3. The provers are the limit, and take about 70% of Pollard's CPU time.

TigerBeetle 0.17.8, with one replica and no proofs, alternated with Pollard on one otherwise idle 32-core machine. It ran its own closed-loop `benchmark` with 40 million accounts,
10 million Zipf transfers, 4 clients, no history and 32 GiB of cache, for 48 to 64 s. Pollard ran `scripts/benchmark --skew 0.99 --warmup 6s --duration 65s` in 11 GiB, with a proof p50 of 357 to 488 ms
and 4 to 5 blocks per proof.

| Round | TigerBeetle per second | Its p99 per batch | Pollard, offered | Final per second | p99 | Refused | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 156,000 | 0.43 s | 350,000 | All | 1.7 s | 0 | 2.2 |
| 2 | 207,000 | 0.34 s | 350,000 | All | 1.4 s | 0 | 1.7 |
| 3 | 184,000 | 0.34 s | 470,000 | 405,000 | 2.2 s | 14% | 2.2 |

## Overload and noisy callers

The journal has the figures for [noisy callers](api-admission.md#measured-isolation-and-memory) and for [overload](resends-under-overload.md#above-the-peak). At twice the peak of single calls every payment stays final. At four times, callers that resend
without a limit can keep an overloaded node saturated ([known issues](../docs/known-issues.md)).

## Cost

| Per transfer | |
| --- | --- |
| Nodes, all three replicas, at 4,000,000/s on 64 machines | **20.6 µs**; the goal is 10 |
| Orderers, all five, in that run | 1.8 µs |
| Provers: re-execution (`go test -bench . ./internal/ledger/state`) | 2–3 µs |
| Provers: in all, with the delay function, at 480,000/s on one machine | 55 µs |
| Disk, per replica | 84 bytes; see [storage](../docs/storage.md#disk-space) |

At 60,000/s, 6 nodes and 5 orderers on separate machines use **6.8 to 7.0 cores**, against 7.5 to 7.9 on 73e1cfb in three alternating runs of 20 s.
That **misses the goal of 3.9**, since most of the work does not depend on the rate. Each block had its own proof, from provers that slept
instead of computing. The [journal](cpu-at-the-peak.md) has the method.

| Cores for | Nodes | Orderers |
| --- | --- | --- |
| Heartbeats and timers of an idle cluster | 0.9 | 0.4 |
| 256 blocks a second: messages, fsyncs and proof checks | 1.8 | 1.1 |
| The transfers | 1.3 | 0.2 |
| A batch every millisecond instead of every 10 ms | 1.2 | 0 |

Verifying a proof takes 0.37 ms (`go test -bench . ./internal/ledger/proof`).

| At 40 million accounts, single runs on a busy 32-core machine | Time |
| --- | --- |
| `up`, until ready | 2–4 s |
| `--genesis` from CSV | 9 s |
| `audit` of 19 million transfers | 12 s |
| `backup` of 4.9 million transfers to a directory; `restore` | 2 s; 4–5 s |
| A statement page of 100 entries, in the replica: a merchant with 100 million entries; a shopper | 0.3 ms; 0.3 ms |
| CPU time of `pollard export` for an account; of `pollard watch` for an event | 0.22 µs; 1.4 µs |

`go test ./test/wallet -run XXX -bench AccountOperations -benchtime 3x`, on 8 cores with 2 shards, times a call until its last outcome. One round of finality takes 0.25 to 0.55 s.

| Call with 1; 8,192 elements | After 8,192 payments | After 2.1 million |
| --- | --- | --- |
| `SetAccountLimits` | 0.49; 0.50 s | 0.35; 0.55 s |
| `CreateAccounts` with `unique`, which takes two rounds | 0.95; 1.06 s | 0.77; 1.05 s |
| `CreateAccounts` and then `CloseAccounts` | 0.96; 1.09 s | 0.82; 1.04 s |
| `statement --summary` of the payee of all those payments, which reads each entry | 0.04 s | 3.4 s |

## Sizing

Measure the proof time under load (`proof_p50_ms` of `pollard bench`) and use that.

- For the lowest latency, every block gets its own proof: 256 × proof time × 4/3 prover cores, at any load up to 1.6 million a second.
- The least that keeps up is rate × (1 + cross-shard share) / 8,192 × proof time, and at least 32 × proof time so that each
  shard gets a turn every 2 s.

| Transfers/s | Prover cores at a measured 0.2 s: least, best | At 1 s | At 3 s | Nodes, as measured | Disk per day, 3 replicas |
| --- | --- | --- | --- | --- | --- |
| 60,000 | 7, 68 | 32, 342 | 96, 1,024 | 3 of 4 cores, using 2.5 GiB each | 1.3 TB |
| 1,000,000 | 32, 68 | 159, 342 | 477, 1,024 | 32 of 4 cores, using 1.1 cores each | 22 TB |

With two reads for each payment:

| Peak | Nodes | Measured use of a node | Orderers | Prover cores |
| --- | --- | --- | --- | --- |
| 60,000 single calls a second, 40 million accounts | 3 of 8 cores | 1.6 to 2.9 cores, with 8 shards | 5 of 2 cores | As above |
| 1,000,000 a second, a billion accounts | 24 of 8 cores | 2.9 cores, 6 GiB, 15 MB/s to its disk and 55 MB/s sent | 5 of 4 cores | 312 at a measured 0.4 s, of which 112 are busy |

An orderer uses 0.35 cores and a raft log of about 0.5 GB at 60,000/s, and 1.5 cores at 4 million. Its memory is level after 30 s: at 150 MB through
550,000 small blocks, as many as in 36 minutes at the peak, and at about 700 MB at 4 million a second. Its chain grows by about 22 GB a day while all
64 shards are busy, until it expires to a [history location](../docs/backup.md).
