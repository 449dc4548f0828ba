# A step in load must not be refused

## Problem

The national peak rises from 100,000 to 1,000,000 payments a second within 2 s, and may lose a third of its 24 nodes. A first finding was that a step to 80,000 a second on four idle
cores was refused in part for 7.8 s beside another token. [The first fix](overload.md#a-step-in-load) began each limit at the capacity, and lowered it when blocks waited for a prover.

That is not enough. [At a million a second](where-the-time-goes.md#phases) the typical block waited 208 ms for a prover, and the cluster kept up. Both limits then fell back to the observed rate.
We went through every limit on a payment's way on paper, and tested those with little margin.

| Limit | The peak needs, after the loss of a third | It was | It is |
| --- | --- | --- | --- |
| A token beside another, on a node of 8 cores | 62,500 a second, or 94,000 on a busy node | 32,768 and twice the usual rate | 96,000 and twice the usual rate |
| Reads that a delayed node admits | 21,600 calls a second, with 16 elements as one call | 16,000 | 24,000 |
| A shard's backlog while blocks wait for provers | A weight of 31,000 a second for 2 s, or twice that on a busy shard | 49,152, or 3.4 s of the ordered rate. That is 0 for a new leader, and decays during a pause | At least what its share of the workers proves in 3 s: 198,000 with proofs of 0.4 s |
| A payee's inbox | 15,600 a second, or 58,000 for the shard of the most popular payee | 81,920 and the recent rate | The same share |
| Operations that wait at a router | 31,000 in 2 s | 131,072 | Unchanged |
| Memory of open calls | Every call open for 2 s | 4 GiB | Unchanged |

Distance is no signal of the shedder, which sees only the wait in a socket and for a core. It can lengthen a block's wait for a prover, which now lowers no limit below the peak.

## Decisions

**The least allowance is the rate that the shedder guarantees.** Nothing tells a flood from a step by its rate and the provers' wait. A batch's size does, since wallets send up to 100 payments in a call.
So a token that has exceeded its limit pays six times for a batch of 1,024 or more, instead of twice from 4,096. Its least and greatest rates stay as they were, and its first second is a third.
The price is that a flood of small calls keeps three times as much as before.

**The share of the provers raises the cap on blocks only for a heavy backlog.** Otherwise a large pool would permit many nearly empty blocks.

**The old allowance was closer than it looked on paper.** The usual rate grows fast enough that a node with 1.5 times the mean load passed every variant of the step. One with twice the mean, after the loss of a third, was refused.

**Tests.** `TestNationalStepIsAdmittedBesideAnotherToken` and `TestShareOfTheProversAdmitsABacklogWithoutAnOrderedRate`.

## The step's latency

On [separate machines](national-peak.md) the step cost 10 s of high latency, and refusals through the most distant region. `BenchmarkRegions` now raises its load tenfold twice, each time with new generators. Only the
first step finds the servers' heaps and connections cold, so the two separate those from a generator's start.

It ran with one node in each region, 8 shards, 64 million accounts, calls that went whole to one node, two reads for each payment and **sleeping provers**. The larger runs had an idle machine of 32 cores, more load on each
node than the target, and orderers that relayed from 1 MB/s on. Each figure is the worst region's p99, and a normal second had about 620 ms.

| Payments a second | First two seconds of the first step, ms | Of the second | Refusals |
| --- | --- | --- | --- |
| 45,000, with the kernel settings for regions; without them | 649; 686 | 654; 625 | 0 |
| 150,000, three runs before [the padding of streams](returning-nodes.md) | 638; 728; 619 | 611; 761; 724 | 0 |
| 150,000, three runs with it | 628; 776; 714 | 639; 648; 645 | 0 |

**So the step itself costs nothing here**, and neither cold connections, the heap, the shedder nor the generators' start explain the miss. Nothing was changed for it. The worst second, 1,655 ms, came in the middle of a step, in a run from
which the host withheld 179 s of CPU time. One run without the padding also showed the node in c counting as slow without a fault. That would fit refusals in the most distant region alone, but is a guess.
The rig lacks real provers, 64 shards and a log of 37 MB/s.
