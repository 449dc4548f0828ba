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
