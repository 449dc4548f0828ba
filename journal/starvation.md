# Moving the load of a starved node

## Problem

[A node that is short of CPU time kept its shards](starved-node.md), or got them back as soon as it had lost their load. At [the brief's size](brief-size.md) shards even moved to it, and a healthy node declared itself slow 40 times in 15 minutes.

**Setup** of all figures, unless a section says otherwise: `scripts/benchmark node-starved` on 10 cores of a shared machine. Each of three nodes has 2 cores, and the orderers, provers and generators share 4. 24 shards of 500,000 accounts, 30% across shards, TLS,
single JSON calls, and twice as many reads as payments. Proofs sleep for 0.2 s (`test/harness/testproof`), and the data is in memory, because other work on the disk added up to 0.5 s to every node's p99. Builds of the lowest priority ran on the same cores throughout.
At 24,000 to 27,000 payments a second a node uses 0.9 to 1.1 cores, and the p99 of a quiet second is 470 ms, with single seconds of up to 630.

## Where the time went

One node's samples of 100 ms, before and after 8 busy loops began to share its 2 cores:

| | Healthy | Starved, with its shards | Starved, without them |
| --- | --- | --- | --- |
| Reported latency, the highest of three minima | 1 to 2 ms | 2 to 4 ms | 0 to 7 ms |
| Mean lateness of the monitor's ticks | 0.2 to 1.6 ms | 1.7 to 9.4 ms | 0.4 to 1.9 ms |
| Used cores | 0.9 to 1.5 | 0.5 | 0.1 to 0.2 |
| Idle time of its cores | 0.2 to 0.7 | 0 | 0 |

So **no delay tells a starved node from a healthy one once its load has gone**, and even under load the ticks are only milliseconds late: a timer's goroutine skips the run queue, while the payments' p99 grows by 0.2 to 0.3 s each second.
Only the capacity differs in both states.

## Design

Each node samples three values every 100 ms, and sends their means in its heartbeat. Release 5 ignores the field, and counts as having no spare time.

- **Wait:** the mean lateness of the monitor's ticks, including those that a stall skips. It shows SIGSTOP, a quota and a paused virtual machine.
- **Used cores,** from `getrusage`.
- **Spare cores** (`platform/cpumeter`): the least of what GOMAXPROCS, the cgroup's quota and the other users of its cores leave, less the share that the hypervisor steals or in which the process is stopped. Used and spare cores are its *capacity*.

The node then decides once (`shard/peers/starvation.go`). It is starved if it is short of time, has under 60% of a peer's capacity, and the peers can take its load. That sets two flags which the elections already had: it avoids leading, and afterwards it holds back each shard's return.
So the ordinary handover moves the shards, to the first candidates, which have their trees, and the provers keep their jobs. The node also fails `/readyz`, asks the SDKs to avoid it, and is the last choice for reads.

The state ends after 2 s in which the node has 75% of a peer's capacity, or 1.5 times what the busiest peer uses. Shards return 150 ms apart in the order of their IDs, after a further delay of 0, 10, 20 and up to 320 s for each repetition within 15 minutes.

The old rule for latencies remains, for disks and links. It now leaves out six times the node's own wait, and takes a peer's latency as at least six times that peer's wait. So a saturated node no longer hands over to a starved one whose minima look good.

| Option | Verdict |
| --- | --- |
| Add the ticks' lateness to the latency | [Tried before](starved-node.md#a-fix-that-was-left-out): the shards return. The table above shows why |
| Report the time from an operation's arrival to its execution | Not built. It vanishes with the load too, and one hot shard would raise it on every node in turn |
| Find the room by returning shards until the node suffers | Not built as the only test: each attempt costs a bad second. The growing delay is the fallback for what the meter cannot see |
| Burn CPU time to measure the capacity | Not built. It works for every cause, but harms the node's followers and its neighbors |
| Leave the node a share of its shards | Not built. A follower of all shards needs 0.15 to 0.2 of its 0.5 cores, and a leader with a backlog sets the p99 |
| Relay its calls | Stopped for a starved node: [a relayed call costs five times a served one](relaying.md) |

## Results

The figures are the p99 of single seconds. Each row is one run. These six alternate, at 24,000 payments a second with 16 s of busy loops; "before" is 46f99182, and "after" also has the other changes of that day, such as the new shedding.

| Run | Worst second, ms | From 3 s after the start, ms | Leader changes during the fault | Failed reads |
| --- | --- | --- | --- | --- |
| Before | 5,530 | 1,500 to 5,530 | 0 | 199,848 |
| After | 741 | 466 to 595 | 8 | 0 |
| Before | 3,916 | 1,360 to 3,916 | 0 | 242,143 |
| After | **1,084** | 484 to 606 | 8 | 2,282 |
| Before | 2,062 | 607 to 2,062 | 0 | 231,180 |
| After | 765 | 474 to 610 | 8 | 8,236 |

At 27,000 payments a second the two healthy nodes used 1.2 to 1.6 of their 2 cores. The first four rows and that of all nodes have the old shedding, so they show this change by itself:

| Fault | Starved after | Worst second, ms | From 3 s, ms | Leader changes |
| --- | --- | --- | --- | --- |
| Busy loops, before | Never | 1,452 | 635 to 1,064 | 0 |
| Busy loops | 0.5 s | 725 | 474 to 613 | 8 away, 8 back |
| A quota of 0.5 cores | 0.6 s | 816 | 528 to 816 | 8 away, 8 back |
| SIGSTOP for 75 of every 100 ms (first version) | | 920 | 495 to 667 | 8 away |
| SIGSTOP for 95 of every 100 ms, for 35 s | 0.4 s | 1,479 | 505 to 817 | 8 away, 7 back when the run ended |
| Busy loops; 64 shards, 18,000 a second | 0.5 s | 876 | 534 to 779 | 21 away **within 130 ms**, and back over 9 s |
| Busy loops on all nodes | Never | 15,344 | | 0 |
| `scripts/benchmark stalls`, with the later changes | Never | | | 0 |

**At the brief's size on separate machines** (3 nodes of 8 cores, 64 shards, 40 million accounts, 60,000 payments and 120,000 reads a second, computed proofs), node-2 shared its cores with 32 busy loops, in one run. It was starved after 0.6 s, and its 21 shards
had moved 0.33 s later. The p99 of a second was 640 ms before, **at most 845**, and from 3 s on 659 to 764 while the loops ran. No payment or read failed. The shards returned once, over 9 s. An independent client saw at most 762 ms. Release 5 had 3.3 to 8.5 s.
The balance reads' p99 rose from 40 to 205 ms. The slow ones were on the two other nodes, which served 29,000 of over 100 ms against node-2's 800. Their hosts withheld up to 29 and 42% of their time meanwhile, and neither counted as starved.
For 8 s each also used about 0.5 cores more and grew by 0.6 to 0.8 GB, probably for new standbys.

With a twentieth of its time the node's replicas fell behind. The largest node then had 1,213 MiB against 1,150 to 1,180 in the other runs, and it led again seconds after the fault.
In the simulation, with one shared core for each node, 6 of 6 seeds keep their shards without the decision, and 15 of 15 move each once and back once with it.

## Wrong guesses

- **Idle time is not spare time.** The builds of the lowest priority left the healthy peers 0.2 to 0.7 idle cores of a possible 0.9, so they seemed to have no room, and the decision took 1.2 s. A process does not wait for such work, and the threads' `schedstat` shows that.
  It costs a file for each thread, so it is read only while idle time is scarce.
- **The peers need less than the load that they take.** A node's 0.9 cores of leading and serving became about 0.35 on each peer, since batches grow. Half of the starved node's present use must be spare.
- **The ticks are even less late with more cores.** On 8 cores the deciding sample had a wait of 2 ms, which is the threshold. So a node without spare time is now also short if its threads wait in the kernel's run queues, or are stolen from, for longer than they run.
- **A count of bad samples** was the first trigger. It was replaced on paper: on nodes that all stall for a fifth of the time it is a random walk without drift, which reaches any threshold. The integral of the lacking capacity drifts down, and its threshold grows with the peers' own typical wait.
  `TestEqualStallsStarveNoNode` has four such patterns.

## Equal bursts of contention

The design above failed its first test with equally noisy hosts. Each node's cores got 0, 1 or 2 busy loops each, drawn anew every 0.2 to 2 s, at 18,000 payments a second. Such contention hardly raises the wait, so the threshold stayed low, and each node in turn was starved.
A node now also reports the share of the last 30 s in which it was contended or starved. The peers' mean share raises the required deficit by up to 3 s, which takes about 9 s at a quarter of the capacity. One run each, with different random bursts:

| Version | Duration | Starvations | Leader changes | p99, ms |
| --- | --- | --- | --- | --- |
| Before any of this (46f99182) | 40 s | | 0 | 671 |
| Without the contended share (79515cfa) | 55 s | 10 or more | **160** | 2,187 |
| The share of the most reliable peer | 40 s | 3 | 49 | 928 |
| **The peers' mean share, with starvations** | 55 s | 1 | 16 | 890 |

The most reliable peer was the one that had just lost its load, and so was never short. The remaining starvation was at the start of the load, before any node had a history. **That is a cost of the design:** the first burst of 0.4 s looks like a lasting shortage, and the old code did better here.
The other cost is that a node which is starved within a minute or two of its peers' contention keeps its shards for up to 9 s. Beside healthy peers, two more runs had worst seconds of 764 and 835 ms.

## Nodes that were slow together

At the national peak on 24 nodes, no node was starved, but the relay started 27 times. Eight starts followed a partition. The other 19 came in four groups of 3 to 9 nodes within 130 ms, each ended within 3.4 s, of which 3 s are the minimum, and seven shards moved and came back.
The only latency that such a group shares is the read from the orderers, which I take for the cause; the components were not logged. A slowness that only this read shows must now last a second longer, unless it exceeds 0.5 s. Slow links and slow saves count as soon as before.
The cost is that an idle node with a slow disk relays a second later. In the next run at that size, the relay started only in the eight nodes that had been cut off. Two nodes were starved there, for 4 and 41 s, with about 3 cores in use; their hosts were not examined.

## What remains

- **The first second.** Detection takes 0.4 to 0.6 s, the handovers 0.1 to 0.3 s, and a client learns of them within 0.24 s. The node works at a quarter of its speed meanwhile, which once added 610 ms. A faster trigger would move shards for single stalls.
- **Afterwards** single seconds are over 100 ms above the quiet ones. On this machine so are some quiet seconds, so the cause is not established.
- **Callers that use only the starved node,** and ignore its readiness, keep its speed.
- **With all nodes starved** nothing moves, and the latency is [admission's](../docs/admission.md) to bound.
- **A host that throttles a virtual machine only under load** shows no steal without it. The shards then return and leave again, with the growing delay.
- **Returns can bunch.** A shard also needs its node to have been fit for 5 s. After one reset of that time, five shards returned within 1 ms.
- **A node with under 60% of its peers' cores** counts as starved whenever it is saturated.
- One comparison at the full rate on 32 cores was void: the host withheld about half of all CPU time in five of six runs, so both versions were overloaded before the fault, with worst seconds of 9 to 28 s. The sixth, with this change and a fifth withheld, had 2.4 s and **19 leader changes on 8 shards**, whose causes were not recorded.

## No node was left to take the callers

An independent review found this by reading. A node became starved only beside a peer with room, but never checked that this peer remained. If two of three were starved and the third stopped, no node was ready, so
nginx and Kubernetes had no endpoint. With unequal capacities that could last. The state now ends at once if every peer is starved, stopping or silent. `TestStarvationEndsOnceNoPeerCanTakeTheCallers` shows it.
