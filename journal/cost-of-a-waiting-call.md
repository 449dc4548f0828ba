# The cost of a waiting call

## Problem

With 3 s proofs, [the brief's peak](brief-size.md) keeps about 400,000 single calls open. In a profile of one node on separate machines, `Router.tickSubmissions` took 9%, background marking 11% and write
barriers 5%. A call that waits does nothing, so a payment should cost the same CPU time at every proof time.

## Method

Three nodes with `GOMAXPROCS=8`, five orderers and two generators shared 10 cores of a busy virtual machine. 64 shards, 16 million accounts, TLS, single JSON payments without reads, and **provers that slept**, with one worker for each shard.
`scripts/benchmark slow-proofs` is a smaller form with real proofs. Cores are those of the three nodes together. Shares are from one node's profile of 20 to 24 s.

## Where the time went

54,000 payments a second at 3 s proofs, which is about 100,000 open calls on each node.

| Part | Cause | Before | Without the scans, and with the headroom |
| --- | --- | --- | --- |
| The router's ticks | Each submission had a timer for its retry, and then one each second to poll its context | 3.9% | 1.4% |
| The server's sweep | It read every HTTP/2 stream twice a second | 2.3% | Below 0.5% |
| The server's deadlines | The oldest call is the heap's root, so each answer wrote to 15 other calls | 1.6% | 0.7% |
| Background marking | A call kept about 20 objects and 3 KB, and the collector ran as often as without them | 8.7% | 4.1% |
| Cores | | 5.87 | 4.78; 4.72 at 0.2 s proofs |

The leader has no state for an answered call, and nothing is resent while it waits for its proof.

## Changes

- **A block's watch stands for its submissions.** It knows their earliest due time, and hands them to the timers a second before that. A submission is first scheduled at the tick after its arrival, when most have their reply.
- **A watch polls one of its submissions each second,** and all only if that one has ended. A cancelled call has its answer at once in any case. The router only keeps its memory longer, at most until the block is ordered or the deadline.
- **The sweep reads only streams that wait for their peer,** and a deadline enters the heap only in its last two seconds.
- **The collector's headroom is eight times the live memory with pointers,** up to an eighth of the budget. Marking is then a constant share of allocation. It costs memory: a node had 2.7 GB resident instead of 1.9.
- **A waiting call keeps no buffers, and half as many objects.** The next request reuses them from the cache.

The last change by itself took 48,000 payments a second from 4.60 to 3.77 cores in one pair of runs, which is more than the profile explains. A waiting call holds 1.8 KB instead of 3.3.

| Option | Why not |
| --- | --- |
| One timer for each submission, at its deadline | The router's queue cannot remove an entry, so each finished submission would stay in memory for 15 s |
| Tell the router about each cancellation | Every caller of `Submit` would need a handle for each shard's part, only to free memory sooner |
| Headroom from `/gc/scan/heap` at each tick | That includes the garbage since the last collection, so with a factor above 1 the goal would never be reached |

**A mistake on the way.** The first version also freed the headers of a refused request. The response of HTTP/1.1 reads `Expect` from them, to decide whether the connection can go on. No test noticed.

## The burst of final receipts

Mean CPU time hid a second problem. When provers are scarce, a proof covers 12 blocks, and all 64 shards' proofs ended within the same 250 ms: at 48,000 payments a second, 145,000 became final at once, every 3 s. A routing loop
answered all of its share in one task, at 5 µs each, and reads waited behind that. It now answers 256 submissions in a task, and posts the rest (`router/receipt_queue.go`). Before a resend it answers all of that shard,
since a submission that still awaits an ordered block would hold back its dropped operations, and later ones would overtake them.

30,000 payments and 20,000 reads a second at 3 s proofs, alternately:

| | Cores | Balance p90; p99 in the node, ms | Balance p99 at the caller, ms |
| --- | --- | --- | --- |
| Before | 4.70 | 64; 512 | 491 |
| With the changes above | 3.95, 4.29 | 32; 128, twice | 296, 397 |
| And 256 submissions in a task | 3.85, 4.17 | 16; 80 and 20; 100 | 213, 277 |

The rest is the burst itself: its commits, answers and callers saturate the 10 cores for a moment.

## At the brief's size

An idle machine of 32 cores, with 40 million accounts, 64 shards, three nodes with `GOMAXPROCS=8`, TLS, 60,000 single JSON payments and 120,000 reads a second, and 128 workers that slept 3 s for each proof of 7 blocks. The callers
resent refusals. node-2 was killed after 14 of 32 measured seconds. Three alternating runs, with no refused payment and no wrong answer. The right column also has the new shedder and the pacing of proof jobs, which explain its
refusals and its final p99. The CPU time is mostly this entry's.

| | a0d667e3 | Now |
| --- | --- | --- |
| Cores of three nodes | 9.68, 9.60, 9.04 | 8.26, 8.01, 8.07 |
| Cores of the two survivors | 8.46, 8.33, 8.23 | 6.73, 6.75, 6.52 |
| Balance p99, with the failure, ms | 616, 704, 458 | 126, 135, 218 |
| Refused attempts of reads | 243,000, 306,000, 134,000 | None |
| Final p99, ms | 5,607, 5,894, 5,718 | 4,887, 4,915, 4,858 |
| A survivor's anonymous memory, GiB | 3.9, 4.2, 4.0 | 4.9, 4.8, 4.5 |

The same load without a failure, on one later build at both proof times, alternately:

| | 0.2 s proofs | 3 s proofs |
| --- | --- | --- |
| Cores of three nodes | 8.22, 7.60, 7.46 | 8.95, 7.76, 7.48 |
| Balance p99, ms | 19, 17, 16 | 99, 24, 31 |
| A node's anonymous memory, GiB | 2.6 | 3.2 to 3.4 |

So the CPU time is 0 to 9% higher, and the median within the other's range. That flatters the slow proofs a little, since they are a sixth as many.

**The loss of a node** made its callers resend about 70,000 open payments at once. None was refused, and the p99 rose from 4.8 to about 5.9 s for one or two seconds. The routers of the survivors resend nothing that is in an adopted block, and the
dropped rest in the order of arrival. On 10 saturated cores it was worse: the client's probe of a healthy node came late, it closed that node's connections too, and 80,000 lost calls caused 359,000 resends.

**Admission** counts 5 KiB for a payment, so two nodes need a budget of 6 GiB each for waits of 7 s. The estimate stays: it also covers a request of 1 KiB and its response.

## What is left

Two nodes carry the peak on 3.4 of their 8 cores each, or 37 µs for a call with the ledger's work and all fixed costs. The profile is flat. In one of a node on separate machines, system calls had 11%, allocation 8 to 13% and locks 3.5%, and no function of ours had
over 1.5%. Allocation is at its upper value while the heap grows into pages that it has never touched, and the larger headroom makes that last longer after a step in load.

**Reads are still slow while the collector marks the open calls.** A probable cause is in the runtime: its idle mark workers take every free processor, and yield for a runnable goroutine or a ready socket, but not for a timer (`pollWork`). A read passes three
timers, two in the server's pacing and one for its batch. In a small program on 8 processors that collected 1.5 million objects again and again, a sleep of 2 ms took up to 13 and 16 ms in two runs, and a wait for a `timerfd` up to 2 and 3 ms.
So the next thing to try is a `timerfd` for the server's pacing and for the event loops. It was not tried in a node, where it would add two system calls to each wait.

**A batch that alternates payments and groups of one payer** [still takes 34 s](groups-expire-behind-their-batch.md). The node cannot know which payment will overspend, so every faster rule there lets a funded group expire.

**Tests.** The router's `watch_test.go` and `receipt_queue_test.go`, the server's `deadlines_test.go` and `call_buffers_test.go`, `TestBudgetOfSixGiBHoldsSevenSecondsOfSinglePayments` and `TestGCHeadroomOfANodeGrowsWithItsMarkedHeapWithinTheBudget`.
