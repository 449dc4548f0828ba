# The national peak on separate machines

## The question

One machine carries an eighth of the target, and [simulated distances](regions.md) show the latency of three regions at a low rate. Neither can show what grows with the whole: **do the orderers, the provers and the links between
regions carry a million payments and 960,000 credits a second, beside two million reads, while a region is lost?** One machine has too few cores for the provers alone, which need about 120, and too little memory for a billion accounts.

## The smallest cluster that answers it

| Role | Machines in each of three regions | Why not fewer |
| --- | --- | --- |
| Nodes | 8 of 8 cores | Ten minutes write about 350 GB with the snapshots, and a machine has 32 GB. An eighth of the load takes 5.3 cores, so two regions need about 90 of these slower ones |
| Orderers | 2, 2 and 1 of 4 cores | With 2 cores their threads [waited for a core](where-the-time-goes.md#why-the-last-were-last) |
| Provers | 9 of 8 cores | 300 proofs a second of 0.4 s keep 120 cores busy, and two regions have 144 |
| Generators | 4 of 8 cores | Three million elements a second, each with its check |

That is 524 cores. The regions are 30, 60 and 70 ms apart.

Each generator ran two processes of `pollard bench` with Zipf payees (0.99) over all accounts, 96% across shards, two reads for each payment, and `--retry-refusals`. One sent a tenth of the load in single JSON calls. The other began 20 s later, at its full rate,
with gRPC calls of up to 50 that went whole to one near node. Every receipt and read was checked, and the closing balances of about 7 million accounts. TLS and fsync were on, with three replicas and no history location. A proof had 239,410 iterations, which is
0.2 s on an idle core of another machine. Here it took 0.39 to 0.42 s. The machines were virtual, on shared hosts that withheld 10 to 20% of the nodes' time, and 45% of single ones. Their tunnels took another 15%.

## The first runs, on c222e383

| Run | Final a second | Final p50; p99, ms | Balance read p50; p99, ms | Refusals | Cores of a node |
| --- | --- | --- | --- | --- | --- |
| A million for 45 s: single calls | All | 893; 1,869 | 150; 1,682 | 430 | 4.1 |
| The same run: calls of 40 | All | 1,498; 3,662 | 382; 2,945 | 49,432, all in one region | |
| 450,000 in calls of 33 for 135 s, with faults | All | 999; 2,990 | 143; 892 | 0 | 2.1 |
| A million again, on slower disks | **Under 30,000 after 16 s** | Minutes | Minutes | 5.8 million | 5.4 |

No answer was wrong. In the second run, the loss of a node did not show in a p99 that varied from 1.0 to 1.7 s. Two ordering leaders that were killed 0.6 s apart raised it to 2.0 s, and the loss of the ordering leader's region to **3.8 s**, with no finality for 1.3 s.

The last run collapsed before its first fault, and did not recover until the load ended. A region was cut off during it, and later nine nodes and two orderers lost power within 3 s. They answered `/readyz` 0.3 to 2.8 s after their restart, and the supply was whole. Ten
of the 20 generator processes whose results we have could not check their closing balances, since they resent all their timed-out transfers at once and ran out of time again. The other ten found no difference.

| Phase of a block in the first run, ms | p50 | p99 | Floor |
| --- | --- | --- | --- |
| The block is open | 235 | 313 | 250 |
| Waiting for a prover, and sending to it | 96 | 730 | About 5 |
| The proof | 413 | 634 | 200 |
| Ordering | 131 | 637 | 30 to 90 |
| A majority has the body, beside the proof | 85 | 332 | 30 to 60 |

| A node's CPU in the first run | Share |
| --- | --- |
| Balance reads that scan the unconsumed inbox, or decode bodies for it | 20% |
| Allocation and garbage collection | 15% |
| The HTTP server | 10% |
| System calls | 9% |
| Committing blocks | 5% |
| Executing them | 4% |
| The router's scan of open calls | 4% |

**The answer so far.** Ordering, the provers and the links carry the million: the orderers used a core each and sent under 50 MB/s, and even in the collapse a block took about a second. The nodes do not have the reserve. A payment with its two reads cost
them 100 µs, against 42 on one machine.

### Wrong guesses

- We expected the ordering leader or the links to be the first limit. It was the balance read. With 8 shards and 3 nodes a query has 6 accounts or more, and its scan of the inbox is shared. With 64 shards it has one or two, and each scans 7,500 credits for each block in the inbox.
- We took a call's latency for a block's. A call of 40 ends with the slowest of its 30 shards, so its median is a block's 98th percentile.
- We thought that shedding at the gateway bounds a node's work. Most of that work comes from its peers.

## The second question

On one machine we then reproduced the collapse and removed its causes, made a balance read independent of the inbox's size, and kept proof jobs in their region. **Do those hold for the whole ten minutes, and do two regions now carry the load?** Each region gets 13 provers
instead of 9, since 72 workers cannot take half of the proofs at 0.4 s each without a queue. That is 620 cores, as the target estimates.

## The whole target, on c8c6f4c2

The load stepped from 100,000 to 1,000,000 a second at once, and stayed for 600 s. **All 600 million payments became final, no answer was wrong, and the closing balances of 49 million accounts matched.** The hosts withheld 3 to 7% of the nodes' time. A proof took 380 ms at the
median and 485 at p99. This is one run.

| Figure | Single calls | Calls of 39 | Goal |
| --- | --- | --- | --- |
| Final p50; p99 of the whole run, faults included | 727; 1,147 ms | 945; 2,024 ms | p99 900, with proofs of 0.2 s |
| The typical second's p99 in quiet minutes | About 970 ms | About 1,100 ms | |
| Balance read p50; p99 | 88; 395 ms | 116; 505 ms | p99 100 |
| Receipt read p50; p99 | 29; 222 ms | 49; 335 ms | p99 100 |
| Refusals, all repaired by a resend | 3,601 | 375,383 | 0 |
| Worst second after the step | 2.4 s | 4.1 s | |
| Worst second after a node was cut off | 1.1 s | 1.3 s | 1.2 s |
| Worst second after the ordering leader was killed | 1.3 s | 1.7 s | 1.2 s |
| Worst second while the ordering leader's region was cut off for 60 s | 2.7 s | 2.9 s | 2 s |
| Worst second in the 90 s after its return | 3.1 s | 3.3 s | |

In 40 s without a fault, which also gave the withheld time and the phases below, a node used 2.9 cores, or 70 µs for a payment with its two reads, and about 6 GiB. Its disk grew by 15 MB a second. The provers were 36% busy, and each orderer used under a core. **Two regions carried the load**, with a typical second's p99 of 1.0 to 1.3 s after the first 20 s.

| Phase of a block, ms | p50, first run | p50 | p99, first run | p99 |
| --- | --- | --- | --- | --- |
| The block is open | 235 | 237 | 313 | 268 |
| Waiting for a prover, sending to it and checking its proof | 96 | 48 | 730 | 368 |
| The proof | 413 | 382 | 634 | 535 |
| Ordering | 131 | 85 | 637 | 207 |

The second cluster had better hosts and more provers, so these columns do not isolate the gain of the code.

### The misses and their causes

- **Final p99.** With a block of 250 ms, a proof's p99 of 485 ms and about 160 ms of round trips, the floor on these cores is about 900 ms. Quiet seconds are 70 ms above that. We did not run proofs of 0.2 s here, since a cheaper proof is not ours to choose.
- **Reads.** A balance read needs a round to the ordering majority, which takes 38 to 69 ms by region. The median is 20 to 50 ms above that, and the tail comes from nodes whose hosts stalled and from shed reads that were resent.
- **Refusals.** 300,000 came in the first 10 s, all through the most distant region. The probable cause is the new limit on the latency of admitted requests, which was too tight for that distance. It is wider now, and that is not measured at this scale.
- **The step** costs 10 s of high latency in every run. We have not separated cold connections, heap growth and the generators' own start.
- **The region's return** is worse than its loss. Shards went back to nodes that were probably still catching up on their other shards ([regions](regions.md)).

### A replaced node, and a loss of power

Two shorter runs followed at the same rate. Neither had a wrong answer or a difference in a closing balance.

| Fault | Result | Goal |
| --- | --- | --- |
| A node restarts with an empty disk, having had 8.5 GB | **3 of its 8 replicas stored new blocks after 73 s.** A state of 250 MB took 44 s from another region, and histories began to load before the last states. Nothing was refused | All within 60 s |
| All nodes of one region, a node of another and two orderers lose power within 3 s. The nodes restart at once, and the orderers only after the run | The nodes answered `/readyz` after 1.1 to 2.1 s. Those that we examined led again after 19 to 21 s. A shard that had lost two replicas stopped meanwhile, and with it nearly every call of 40, for about 10 s. Latency was normal after 35 s. 0.2% of the batched payments timed out after 30 s and were resent | Nothing final is lost |

The two borrowings used 355 core-hours.

## The third question

Since that run we have changed [the region's return](returning-nodes.md), the copy of states and the shedder's thresholds. One machine cannot say whether that helps here: its rig showed a costly return only with
limited TCP buffers and a skewed load, refused nothing in a step, and has no room for eight states of 250 MB on each of 24 nodes. **At the whole target, is the step still refused, is a region's return still worse than its loss,
and does an emptied node store new blocks of all its shards within 60 s?** These misses appeared only at this size, so the cluster is the same, and it runs once.

## The whole target again, on 28b0b6d5

**All 600 million payments became final, no answer was wrong, and the closing balances of 35 million accounts matched.** A proof had 216,690 iterations, and took 323 ms at the median and 451 at p99. The hosts were worse than in the
second run: they withheld 1 to 54% of single nodes' time in the first 90 s, and in every 10 s outside the region's loss at least 36% of some node's or orderer's. This is one run.

| Figure | Single calls | Before | Calls of 39 | Before | Goal |
| --- | --- | --- | --- | --- | --- |
| Final p50, ms | 685 | 727 | 1,017 | 945 | |
| Final p99 of the whole run, faults included, ms | 1,289 | 1,147 | 2,152 | 2,024 | 900 |
| The median second's p99, ms | 1,164 | About 970 | 1,334 | About 1,100 | |
| Balance read p99, ms | 501 | 395 | 626 | 505 | 100 |
| Refusals, all repaired by a resend | 510 | 3,601 | 130,827 | 375,383 | 0 |
| Worst second in the 10 s after the step, s | 1.2 | 2.4 | 1.5 | 4.1 | |
| After a node was cut off; after one was killed | 1.5; 1.2 | 1.1 | 1.6; 1.4 | 1.3 | 1.2 |
| After the ordering leader was killed | 1.7 | 1.3 | 1.8 | 1.7 | 1.2 |
| While the ordering leader's region was cut off for 60 s | 2.8 | 2.7 | 3.5 | 2.9 | 2 |
| In the 90 s after its return | 1.4 | 3.1 | 2.5 | 3.3 | |
| Worst second of the run, with no fault | 3.5 | | 3.9 | | |

- **The step is no longer refused,** and costs no latency. 288 refusals came in the following 10 s.
- **The return is now cheaper than the loss.** It still refused 64,000 batched payments as `unavailable`, and another 66,000 were refused as `overloaded` a minute later. We did not trace either [until later](region-loss-and-return.md).
- **The loss is unchanged.** The orderers had a leader after 0.2 s, and all 24 new shard leaders led within 2 s, but the batches' p99 stayed above 2 s for 12 s. That is not traced.
- **Quiet seconds are slower, although proofs were quicker.** The probable cause is the hosts. The median p99 of each 10 s follows the most starved machine's withheld time with a correlation of 0.6, and the run's worst second is when a node that leads
  three shards lost 60% of its time. A node that is starved so is not treated as slow, and keeps its shards. Since the hosts differed, this run neither shows nor excludes a regression.

**Our script spoiled the third part of the question.** It restarted the emptied node before the killed process had released its port, so that node stayed down for the last 140 s. The borrowing used 146 core-hours.

### The emptied node, on a smaller cluster

That question does not need the whole target. Local processes copied their states within 60 s even before the change, so they cannot answer it. One eighth on separate machines has the same eight states of 250 MB and the same load on each node:
one node, prover and generator in each region, and five orderers, which is 80 cores. It is harder than the target, since only two nodes serve the copies, and they take half as much load again.

The first attempt emptied the node after only 200 s. We had overlooked that a replica replays its blocks unless it lacks over 2,048, so it copied no state. It replayed about 870 blocks of each shard, and led its three shards again 28 to 35 s after its start.
Nothing was refused in those 330 s, and the final p99 was 1,043 ms in single calls and 1,314 in batches. The second attempt empties it after 560 s.

**The second attempt met another fault.** From its 400th second on, the host withheld 50 to 72% of the time of the node that was to be emptied, [and that node kept its shards](starved-node.md). No answer was wrong. This cluster had been
calibrated on a busy machine, so its proofs had only 171,791 iterations.

| After the emptied node's start, with a third of its CPU time | |
| --- | --- |
| The eight copies begin | 13 to 20 s, after it has computed the genesis |
| The first state is installed; the last | **59 s; 99 s**, against a goal of 60 |
| The histories begin | 119 s, after all states |
| The typical second's p99 in single calls, once the backlog had drained | 790 to 1,020 ms, against 710 to 900 before the 400th second |

So the goal is missed on that machine, and a healthy one is unmeasured. The two small borrowings used 29 core-hours.
