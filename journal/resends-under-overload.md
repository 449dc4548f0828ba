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

Half of the small rig's core went to payments that their callers had already cancelled. [The last section](#refusing-payments-that-have-timed-out) removes that work.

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

## Refusing payments that have timed out

The rig has three nodes of one core, 8 shards, TLS and sleeping provers, on a busy host. A new minimal client sends each call to a random node and resends as above. It counts receipts, so a payment that
became final without one is not counted. At four times these nodes' share of the peak they still answered 16,000 to 62,000 payments a second, against a required 15,000. At nearly seven times they collapsed.

In the collapse, frames took only about a fifth of a core. Most of the rest went to the guaranteed 12,000 payments a second, all of which had timed out in the socket. That work kept the refusals from ever catching up.

| Change, cumulative; one run each | Payments offered | Receipts a second, from the seventh second on | Attempts that the nodes read a second |
| --- | --- | --- | --- |
| Before | 100,000 | 2,000 to 15,000 | 1.0 to 1.5 million, and the client's writes blocked |
| Operations lose their guaranteed rate during a backlog whose caller cancels most calls | 100,000 | 5,000 to 47,000 | 1.5 million: all |
| The plain frames of a shed call skip the framer, which had 16 of the 38% that frames then took | 100,000 | 20,000 to 67,000 | All |
| The same | 150,000 | 21,000 to 55,000 | 2.1 million: all |

**Why cancellations.** A backlog alone does not say that work is wasted: callers without timeouts are held back by flow control, and still use every late receipt. A caller that resets most of its streams does say so.
The backlog must last a second, so the input that has piled up during a pause refuses nothing. HTTP/1.1 has no such signal, and keeps the guaranteed rate.

The whole load is 240,000 payments and 480,000 reads a second for 20 s, on three nodes of 4 cores with real proofs. The builds alternated on a machine of 32 cores whose host withheld much of the time, so the pairs are not comparable.

| Build | Seconds that the host withheld, of about 700 | Receipts a second from the fifth second on: mean; worst second | Shards of 8 that changed their leader |
| --- | --- | --- | --- |
| Before | 13 | 93,000; 55,000 | 5 |
| Before | 88 | 18,000; 0 | 5 |
| Before | 191 | 1,000; 0 | 3 |
| After | 62 | 50,000; 14,000 | 8 |
| After | 63 | 62,000; 19,000 | 6 |
| After | 177 | 50,000; 0 | 3 |

A node's memory stayed between 1.8 and 2.8 GiB in all runs, and reads were shed first. **The goal is still missed.** The nodes no longer stay at zero, and they read 3 to 4.5 million attempts a second. But the mean is below 60,000 in two runs, leaders
still change, and the build has no run on a quiet host. The best run of all is one without the change. We did not separate the stalls of the host from the nodes' own load as the cause of the elections.

- **Latency cannot be normal after 2 s with these callers.** They resend for 5 s, so the load stays above the capacity for that long. The p99 was normal after 6 to 8 s, or not within the 8 s that we watched.
- **Refusals still take over 50 ms.** Without resends, the small rig's p99 was 96 to 424 ms at four times its share. An overload is recognized only after 250 ms, and refusals wait for a core like all other work. We did not shorten
  that time, since a stall at the ordinary peak would then refuse reads.
- **Withholding credit or streams was not built.** The first section's reason holds: it moves the queue to the caller, where each call still times out.
- **`TestKnownBugResendsCanOutpaceTheRefusals` stays.** It offers one core 600,000 new calls a second and resends each refusal 20 times. Delaying those refusals enough would take 5 million open streams within its 6 s, and a loop keeps one million.

**A mistake** showed another cost. The client first called a method that does not exist. Connect builds a handler for each such call, on a goroutine and outside the shedder, and 10,000 a second with their resends saturated a core. The pipeline now answers an unknown method of `LedgerService` by itself, with the same bytes. Its cost was not measured again.
