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

## Shedding by delay

The rate limiter above is gone. With the call server, the queue of an overloaded node moved into its sockets, where the wait for a core does not show it, and reads had no limit at all.

The rig is one shard whose leader has one core, with sleeping provers, TLS, two generators on cores of their own, and two single gRPC reads for each single payment. That core serves about 22,000 such
payments a second with their reads. Each figure is one run of 5 to 8 s on a shared host. No answer was wrong.

| Change, cumulative | Payments offered a second | Final a second | Final p99 | Reads served a second |
| --- | --- | --- | --- | --- |
| The rate limiter | 40,000 | 16,100 | 15.6 s | All, 15 s late |
| Refuse while the socket's delay is above a target | 30,000 | 23,300 | 3.7 s | All, 3 s late |
| A pass longer than 50 ms no longer ends the overload | 30,000 | 26,700 | 682 ms | 36,500 |
| Payments are refused only once reads are at their floor | 30,000 | 27,800 | 629 ms | 21,500 |
| The same | 40,000 | 23,400 | 1.3 s | 6,900 |

The second row was a bug: a saturated loop's passes took 57 to 157 ms, so each looked like a separate stall.

**Why not a rate.** A limit that falls by a tenth every 100 ms needs seconds to shed reads at four times the capacity, and two such limits need a rule for their order. Refusing exactly while the
delay is high needs no estimate. Fairness comes from refusing only the tokens with the highest admitted rates. A model in `load_shedder_test.go` found two oscillations: refusing so well that the overload
seemed over, and admitting reads while payments were refused.

**A refusal is not far cheaper than a call.** It costs about 5 µs against 13, nearly all in frames, HPACK and TLS. So refusals alone saturate that core at about 130,000 calls a second, and beyond it only flow control
is left. Refusing payments would then gain nothing, so 12,000 a second per core are always admitted. With callers that resend every refusal after 250 ms and every call after 1 s, 20,000 offered gave 19,700, but 30,000 gave
**4,800**: the attempts were several times what the core could refuse, and each expired in its caller's queue. No rule of the node can fix that queue.

**The loop yields after a full batch.** With one thread and no yield, the shard changed its leader twice in one run at 30,000, and its own queue refused 579,000 operations in another. With it, 1 of 9 later runs above the capacity
had a change. In that one a script polled the nodes from the core of both followers and all orderers, and two repetitions without it had none.

**Streams trade late refusals for throughput.** One stream to a node with one thread:

| Offered a second | The rate limiter: final, refusal p99 | By delay | Also refusing down to a wait of 2 ms |
| --- | --- | --- | --- |
| 200,000 | 128,000, 109 ms | 192,000, 231 ms | 179,000, 290 ms |
| 600,000 | 89,000, 469 ms | 197,000, 10.2 s | 202,000, 4.8 s |

The old limiter bought its quicker refusals by leaving half of the capacity unused. Now the excess waits at its caller.

**Handshakes are load too.** Delay makes HTTP/1.1 clients open connections, whose handshakes add delay. 6,000 at once changed the leader of a 2-core node in 2 of 2 runs, and raised the p99 of other payments to 700 ms.
Now half of the processors at most compute handshakes: no change in 2 of 2, and 466 ms. With one thread the leader stays too, but the p99 was 2 s, probably because a processor that is never idle rarely polls the network.

## A step in load

The surge allowance began at a tenth of the capacity and grew by a fifth each second, if the receipts' latency allowed, which drifts by itself. It now begins at the capacity and falls, and its signal is the wait for a prover.
Nothing tells a flood from a step until it has done harm, so the flood's first second now reaches the other tokens. With a burst of half a second's allowance, 2,000 full batches raised their p99 over 7 s from 557 to 882 ms
(before: 602 to 622). The burst is therefore as small as it was.

A shard's limit on its backlog had the same fault: a step to 140,000 a second on one shard with 16 free workers had 5,940 refusals in its first second. The limit now covers two proofs for each worker while
no block waits for one, and steps to 140,000 and 200,000 had none.
With that burst the same flood gave 762 against 628 ms over 5 s, and 200 unread streams 613 ms. The goal of +10% is missed for the first, as the price of admitting a step.

## On 32 cores

`scripts/benchmark overload`, with 3 nodes of 4 cores, real proofs and TLS. One run each; no leader changed.

| Payments offered a second, with two reads each | One server loop: final, p99 | Two loops |
| --- | --- | --- |
| 120,000 for 60 s | 83,700, 12.7 s | All, 927 ms |
| 240,000 for 20 s | 60,700, 21.9 s | 146,400, 9.1 s |
| 120,000, resent after a refusal or 1 s | 5,700, 13.5 s | 30,000, 22.0 s |

With one loop the nodes used 6.1 of their 12 cores, and shedding could not help, since refusals run on that loop too. Small nodes now have one more. At the peak itself, one loop shed half of the reads on 5.1 cores in a run on a busy host, and two served all on 4.9.

The last row misses the goal. A refused read is resent up to 20 times, so the attempts far exceed what the loops can refuse. The generators were saturated as well, and 20 s late, so the row does not separate the two.
Their jittered resends each took a write, and now leave together every 5 ms, which changed nothing: 30,000 again.
With timeouts of 1 s alone, on a busy host, 120,000 offered gave 40,700, and 240,000 gave 10,900 with four leader changes. The generators were 20 to 25 s late there too. [Cheaper and delayed refusals](resends-under-overload.md) followed.
