# Nodes that are short of CPU

## Problem

The caps on a shard's backlog handle too few provers, and on one machine that was the only overload ever seen. On
separate 2-core machines with provers to spare, the nodes' CPU ran out first, and the cluster collapsed. Four such nodes,
offered 260,000/s, finalized 155,000 in the third second and 9,400/s on average. 32 of them, offered 2,000,000/s, changed
shard leaders 162 times without any fault.

The profile showed the cycle. Heartbeats waited behind queued transfers, so shards failed over. Each new leader built a
Merkle tree, routers and clients sent everything again, and that delayed more heartbeats.

## Attempts

Four 2-core nodes, 40 million accounts, 260,000/s offered, one run of 15 s each.

| Change, cumulative | Final per second | Final p99 | Dropped |
| --- | --- | --- | --- |
| New transfers in a bounded queue of their own, in slices between the loop's other tasks; forwards on the bulk connection | 9,400 | 23.6 s | 211,667 |
| Shed load while runnable goroutines outnumber the cores | 16,000 | 1.1 s | 0 |
| Shed load while goroutines wait 6 ms for a core on average (generator batches of 10 ms instead of 1 ms) | 130,000 | 1.2 s | 0 |

The first row is the collapse above: that change was not enough. It orders work within one shard's loop, but the delay
was between loops, in Go's scheduler, which has no priorities. It stays because it bounds one hot shard's queue, which the
node-wide limit does not see. Its own gain was not measured.

The second attempt ended the failovers but drove the rate to its floor at half a core of CPU. It sampled the run queue
when requests arrived, and requests arrive in bursts, so nearly every sample saw a queue.

The third reads the runtime's histogram of scheduling delays, which measures the harm itself. Every 100 ms the gateway
lowers its rate limit by a tenth or raises it. With it, 32 nodes offered 1,600,000/s finalized 1,564,000/s with no change
of leader.

## What it costs

The gateway refuses before the leader looks for a duplicate, so under CPU overload a resent transfer can get a temporary
refusal instead of its recorded outcome. That submission has no effect, and a lookup still answers.

Looking for the duplicate first would spend the CPU that is missing, and a refusal for lack of a leader can never look. So
the remedy is on the caller's side. The SDK already withheld a refusal after an attempt of its own that was in doubt, but it
cannot know of an earlier call or process, and its error read like a definite no. The error, which the commands print, now
says that an earlier submission may have taken effect.

## Refusing quickly at three times the capacity

Refusals had a p99 of 200 ms and, in longer runs, of seconds. I had blamed the waste limit. Logging the shedder's windows showed another cause.
Acceptances were as late as refusals, so the queue was before the gateway, in the caller's stream. A saturated node read only what it could
execute, saw no excess, and kept the shedder off: the histogram's mean stayed at 3 to 6 ms. Most of its samples are handoffs between goroutines, which skip the
queue. A goroutine that yields to the global run queue, where the network's readers wait, measured 30 to 100 ms in those windows, and mostly 1 to 5 ms at 80% load.
The shedder now uses the greater of the mean and half of that probe's wait.

`scripts/overload` on one idle machine of 32 vCPUs: 3 nodes, 12 shards, 4 million accounts, one run of 4 s after 4 s. No leader changed.

| Signal | Nodes of 1 core, 600,000/s offered: final/s, final p99, refusal p99 | Nodes of 2 cores and 18 prover workers, 1,000,000/s |
| --- | --- | --- |
| The histogram only | 230,000, 8.1 s, 5,562 ms | 353,000, 3.4 s, 668 ms (40 million accounts, and refusals that were parsed) |
| **Half the probe's wait** | 264,000, 1.1 s, 292 ms | 335,000, 2.4 s, 91 ms |
| The same, with smaller steps | 239,000, 1.2 s, 363 ms | 348,000, 2.6 s, 342 ms |
| 1.5 times the probe's wait, smaller decreases | 220,000, 0.8 s, 178 ms | 333,000, 2.4 s, 56 ms |
| 3 times, with smaller steps | | 348,000, 2.2 s, 99 ms |

A stricter signal buys quicker refusals with idle time, and would refuse loads that fit. Go's scheduler has no priorities, so on a node whose cores are all busy a refusal waits
behind hashing, commits and the collector like everything else. Both 90% and 50 ms would need the gateway in a process of its own, with a core or a higher priority.

Also tried, with nodes of 1 core on a busy machine:

- **A stream window of 4 MiB** instead of 512 KiB let the node read more before it refused. It collapsed: 94,000/s and five leader changes.
- **The least probe of a window**, as in CoDel, and **a burst of 1,024 per core** showed no gain. The smaller burst lost credit between large batches.
- **The limit follows a moving average** of the admitted rate. In one trace, a window that only repaid a burst cut it from 48,000/s to its minimum.
- **A stream's batch that is refused whole is no longer parsed**, and its receipts are one message per shard. One pair of runs gave 182,000 against 167,000/s, which is within that machine's noise.

At 840,000/s, three times the best rate of the 1-core nodes, the chosen signal gave 267,000/s with a refusal p99 of 425 ms on a new cluster. Right after another run it gave 220,000/s,
1.7 s and three leader changes. One stream must deliver its window every 33 ms at that rate, which is about what its reader waits for the core. With resent refusals the
rate was 242,000/s and no leader changed. A light load of the same token then waited up to 16 s, until the generator's backlog of about 5 million had drained.
