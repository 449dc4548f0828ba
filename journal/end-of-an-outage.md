# The end of an outage

## Problem

After all nodes and orderers were down for about 12 s at the peak, [latency was normal only 25 s later](brief-size.md). Much of that was [the generator's own lag](generator-falls-behind.md). The goal is 5 s.

`scripts/benchmark outage` shows the case. The figures here are of a quarter of it, on a shared machine: 3 nodes of one core, 6 shards, 2 million accounts, sleeping provers, TLS, and 15,000 single JSON payments and 30,000 reads a second. Callers resend
refusals, and the generator was at most 140 ms late. No answer was wrong.

**The limit.** The callers hold 12.5 s of calls. These nodes are half busy at that load, so serving all of them takes another 12 s at most. The payments alone, 187,000, take 3 s at about 80,000 a second, if the three nodes share them equally and refuse every read.

## Where the time went

| After the processes start | This rig | The brief's size on separate machines |
| --- | --- | --- |
| The orderers have a leader | 0.5 s | 0.4 s |
| The nodes have the chain's state | 1.3 s | 1.3 s |
| The stores are open, and every shard has a leader | 1.8 s | 3.3 s |
| Shards of each node | **4, 1 and 1** | **38, 21 and 5** |
| Shards return to their preferred nodes | 7 s | 8.5 s |

A replica that is still opening its store is no candidate, but it does vote. So whichever replica opened first claimed the shard. One node then refused payments for 6 s while the others were half idle, and the handovers came in the middle of the backlog.

## Decision

A replica that has seen no leader since its start leaves the shard to a more preferred one that runs, reports no problem and is not yet eligible. It waits until 3 s after its own start at most. A failover has no such wait, since its replicas have seen a leader.

| One run each | Shard epochs | Payments refused at least once | p99 is under 1 s after the first receipt |
| --- | --- | --- | --- |
| Before | 10 | 121,295 | 11 s |
| Before | 10 | 41,809 | Not within 13 s |
| After | 6 | 15,053 | 7 s |
| After | 6 | 37,393 | 7 s |

**The cost** is that a shard's first receipt waits for its preferred replica instead of the fastest, and for up to 3 s if that one is far behind. It did not show here: finality paused for 12.3 and 12.4 s, against 12.6 and 12.7.

**Test.** `TestScenarios/restart_of_all` in package `election`.

## What stands in the way of 5 s

The cores are 90 to 98% busy from the first receipt until the last resent read, 8 to 9 s later. So what remains is the cost of a call, and the spare capacity.

- The first second serves reads too, since [a queue must stand](shedding-beside-idle-cores.md) before any is refused.
- The backlog is uneven. One node had worked off its payments after 1.5 s, and another after 3.4 s. Callers probably send theirs to the first node that answers.
- The 0.9 s between the orderers' election and the nodes' first state lengthen the outage, and were not traced.

At the whole peak, on nodes of 4 cores with 24 shards and 8 million accounts, one run with [the later changes of the shedder](payments-beside-a-flood-of-resends.md) **was normal after 11 s**. Every shard had one new epoch, and 63,642 payments were refused at least once.

| Seconds after the first receipt | Final a second | A node's cores in use, of 4 | What the nodes did |
| --- | --- | --- | --- |
| 0 to 1 | 101,000 | 3.9 | They served reads too |
| 1 to 5 | 126,000 to 240,000 | 3.4 to 3.9 | They refused most reads |
| 5 to 11 | 58,000 to 118,000, at a p99 of up to 3.6 s for new payments | Mostly 2 to 3.4 | They served the resent reads |

In the last row, payments reached the nodes at times at half of their offered rate, while the sockets kept emptying. So they probably waited at the callers, behind 800,000 open reads on the same few connections. That was not confirmed.
