# Callers that resend under overload

## Problem

At twice the peak of single calls, callers that resent each refusal and each timeout left [30,000 of 120,000 payments a second final](overload.md#on-32-cores). The generators were saturated too, so
that run did not say whose fault it was. We wrote a throwaway HTTP/2 client with constant header blocks and a timer wheel, at about 2 µs an attempt. It checks no answers.

The small rig is one shard whose leader has one core, with sleeping provers, TLS, and two JSON reads for each payment. That core serves about 25,000 such payments a second. The client resends a refusal after 250 ms and a call after 1 s,
for 5 s. Each figure is one run of 7 to 9 s on a shared host.

It showed two faults of the node:

- **Goodput fell to zero,** at 40,000 offered. A refusal cost 4.2 µs, the attempts outgrew that, and the sockets' queue passed 1 s. From then on the node read only calls that their callers had already cancelled.
- **A closed loop got almost nothing.** `h2load` with 16,000 open reads had 2,000 served and 232,000 refused a second. Each refusal caused the next call, so refusing never shortened the queue.

Keeping the excess at the caller does not cure the first. A caller's own queue is FIFO too, so its head is always about to time out. The node must drain its sockets faster than callers fill them, or slow the callers.

## What each change gained

| Change, cumulative except the second | CPU for a refusal | Final a second of 40,000 | Of 60,000 | Reads served to `h2load` a second |
| --- | --- | --- | --- | --- |
| Before | 4.2 µs | 0 from the fifth second | | 2,000 |
| Only delay refusals beyond 50,000 a second, as calls that wait | More | 0 from the fifth second | | 41,000 |
| A shed call is 24 bytes in a queue, and the handler decides once for similar calls of one read. Delays begin at 200,000 a second | About 1 µs | 10,000 to 21,000 | | 45,000 |
| 32 connections instead of 8, so that delayed refusals have streams | | 20,000 to 26,000 | | |
| 65,536 streams instead of 16,384, and delays from 125,000 a second | | | 0 from the ninth second | |
| A header block that repeats a shed one is not decoded | About 0.5 µs | | 16,000 to 30,000, at a million attempts a second | |

**Delaying alone failed.** A caller that times out after 1 s still makes five attempts, a waiting call cost more than an immediate refusal, and a second of them expired together. That exceeded the limit on answered calls,
and the server reset 28,000 streams in one second. Without resends it also cut the final rate of 50,000 offered from about 26,000 to 17,000.

**The last row helps only some clients.** The block must leave the HPACK table unchanged and repeat byte for byte. A deadline or a trace ID in each call costs the 1 µs.

**A decision lasts for one read of one connection,** 64 KiB at most. The shedder sees one time and one delay for all of it anyway, and a revocation needs no invalidation.

**Refusals yield** to the connection's other responses for up to a second, and leave it a quarter of its streams. A refusal whose request has not ended after 40 ms becomes an ordinary call, so the rules for lingering exist once. Without that wait, `h2load` had up to 2,658 streams reset in 3 s, since it sends all headers first. With it, three runs had none.

## On 32 cores

A node of 4 cores now has three server loops instead of two. That was not measured apart. [The last section](#above-the-peak) has the table. At twice the peak with resends, `pollard bench` went from 30,000 final a second to
93,000 without the last row above and 108,000 with it, and is itself seconds late. With the minimal client everything is served.

At a smaller scale, where `pollard bench` has more of the machine, it checked every answer and no leader changed:

| Cores of a node | Offered, with resends | Final a second | Final p99 | Normal again after |
| --- | --- | --- | --- | --- |
| 2 | 60,000, twice their share of the peak | All | 615 ms | At once |
| 1 | 60,000, four times their share | 51,300 | 5.0 s | 5 s, when the resends end |

**Four times the peak with resends is still open.** The minimal client had 17,500 final a second without the last row and 103,000 with it, but two nodes fell to zero and six leaders changed. Clients, provers and orderers
shared 20 saturated cores there.

With sleeping provers, no leader changed in two runs of 12 s, and they gave 92,000 and 193,000 final a second. In the first, the two nodes that lead three shards fell to 19,000 and 12,000. In the second they kept 66,000 each, at 1.1 million attempts
a second. The nodes used 11 of their 12 cores, so that load is at their limit, and the changes of leader probably came from the orderers' shared cores. `pollard bench` at twice the peak then had everything final, at a p99 of 596 ms.

Not tried: admitting no payment from a socket whose queue is older than callers' timeouts, since that work is wasted. Half of the small rig's core went to such payments.

## Above the peak

One machine of 32 vCPUs, with 30% cross-shard, Zipf 0.99 and proofs of 0.2 s. Nodes, provers and generators have cores of their own. Each figure is one run, of 4 to 7 s unless stated, and no answer was wrong.

`scripts/benchmark overload`: 3 nodes of 4 cores, TLS, 8 shards, 40 million accounts, and single JSON calls with two reads for each payment. The generators share the other 20 vCPUs with the provers.
The goals are 60,000 final payments a second, refusals within 50 ms or flow control, and normal latency 2 s afterwards. Each overload lasted about 10 s. "Resent" means each refusal after 250 ms and each call after 1 s, for up to 5 s.

`pollard bench` saturates those cores when it resends, so some rows use a minimal client, which checks no answers.

| Payments offered | Client | Final | Final p99 | Reads served | Refusal p99 | Normal again after | Leader changes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 120,000/s | Minimal | All | 712 ms | 208,000/s | **186 ms** | 1 s | 0 |
| 120,000/s, resent | Minimal | All | 658 ms | All | **51 ms** | At once | 0 |
| 120,000/s, resent | `pollard bench`, 3.7 s late | 108,000/s | 5.0 s | 236,000/s | | **4 s** | 0 |
| 240,000/s | Minimal | 203,000/s | 1.0 s | 86,000/s | **296 ms** | 2 s | 0 |
| 240,000/s, resent | Minimal | 103,000/s, **falling to 0 on two nodes** | 5.1 s | 33,000/s | 1.0 s | **Not within 5 s** | **6** |

With provers that sleep, which leaves the clients more cores, no leader changed. `pollard bench` then had all of 120,000/s final at a p99 of 596 ms, with resends. The last row gave 92,000/s and 193,000/s in two runs.

`scripts/overload` measures batches: a node with one core finalized 202,000 of 600,000 offered a second, and its stream's excess waited 5 s at the caller.
