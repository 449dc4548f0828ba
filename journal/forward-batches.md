# Single payments share wakeups and messages

## Problem

A call with one operation woke a routing loop, went to the leader in a message of its own, woke the shard's loop, and came back the same
way. At 60,000 such calls a second, the layers below the gateway used 24 µs more for each than for a transfer in a batch: 1.4 cores.
The profile had no single cause. Of the nodes' 36 µs in all, sending and receiving messages took 7.8, the scheduler 4.2 and allocation 2.9.

**Floor.** A call needs a record at the router and at the leader, two small encodings and a map entry: under 1 µs. A message costs about
60 µs from one idle process to another and back, so calls must share messages.

## Method

A throwaway goroutine in each of three nodes called `Node.Submit` every millisecond, so no gateway ran. 8 shards, fsync and TLS, `GOMAXPROCS=32`
on four cores of a busy host, and **provers that slept**. CPU time is that of nodes and orderers, from `schedstat`. The goroutine's own wakeups
add about 1.5 µs to each figure for single calls.

## Options

| Option | Outcome |
| --- | --- |
| Merge the calls of an interval into one submission | Not built. A leader treats a forward as one call: one refusal stops the payer's later operations, and the whole forward has one deadline, one cancellation and one queue |
| Hold calls until just before the shard's turn | A prototype saved the most, but p99 rose by 32 ms, and by 160 on a busy host |
| **Several forwards in one message, each still a call of its own** | Kept. The rules of the leader and the router's retries did not change |
| A batch entry point for the gateway | Not needed. `Submit` appends under a mutex, and the node decides when the routing loops wake |

The forwards of a message have consecutive IDs, one token and one epoch. The leader answers those that it decides together in one reply. A
forward that also goes through a relay has a message of its own. Before cluster version 5 the calls share only wakeups and writes.

## Each change

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| A wait of up to 2 ms, and shared messages: µs above a batched transfer at 60,000/s, one run each | 23.8 | 12.6 | Yes |
| A call's slot and receipt inside its record, and one prefetch for a message, together with the next row: cores at 40,000/s, at the same time | 1.19 | 1.16 | Yes |
| One allocation for all calls of a message | | | No: a call that waits for seconds would keep up to 256 others in memory |
| Streams wait too, at 20,000/s with a batch each millisecond: accepted p50 | 1.4, 1.2 ms | 2.6, 2.9 ms | No: it saved 2% of the nodes' time |
| The wait follows `pacer.Pacer` instead of a fixed least interval: cores at 40,000/s | 1.05 | 1.08 | Yes: see below |

**A mistake.** The first version let a call pass only after 2 ms without another. A caller that sends its next payment on each accepted
receipt would have waited every time. The pacer of the reads counts open calls, so such a caller never waits.

## Result

| µs above a batched transfer | Before | After |
| --- | --- | --- |
| 60,000/s, one cluster after the other | 15.5 | 6.5 |
| 30,000/s, both clusters at the same time, two runs | 10, 17 | 5, 13 |
| Allocations for a call, with the load generator's | 24 | 10.5 |

The goal was 5 µs. The figure depends on how often the threads are idle: about 4 µs of what remains is system calls and wakeups, for
messages of about six calls. With 64 shards most messages still have one call, and only writes and wakeups are shared; that was not measured.
Final p99 was 468 ms, against 465 ms for batches. A longer interval would halve the rest, for about a millisecond more on average.
