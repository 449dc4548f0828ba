# Accepted latency on separate machines

## Problem

Accepted p99 was 8 to 27 ms against a goal of 10 ms, and nothing showed whether the code or the machines were the cause.

## Finding the cause

A bare TCP echo ran from the generator's machine to every node's, 100 times a second, during each run. 8 nodes of 4 cores,
60,000 transfers/s, runs of 8 to 10 s, p50 / p99 in ms:

| Echo | Accepted | From the node's queue to the receipt |
| --- | --- | --- |
| 2.5 / 7.3 | 3.5 / 9.0 | 0.10 / 0.7 |
| 2.9 / 8.4 | 4.0 / 12.8 | 0.10 / 0.6 |
| 7.5 / 21.8 | 9.5 / 27.2 | 0.10 / 0.6 |

Accepted latency follows the echo, which varies threefold between runs on the same machines. The rest, 1 to 2 ms at the median, includes
the generator's own batch interval of 1 ms. A node's profile had 22% in system calls and 18% in Go's scheduler: each batch of about nine
transfers woke up to eight loops, and waking a thread is expensive on a virtual core.

## Options

Three alternating runs each. The first run of the last two rows fell into a period with an echo p99 of 18 to 22 ms.

| Design | Accepted p99 | Above the echo's p99 | One node's CPU, % of a core |
| --- | --- | --- | --- |
| Wake each loop's goroutine | 12.8, 11.8, 11.5 | 4.4, 2.4, 2.5 | 92, 91, 83 |
| The caller runs an idle loop's task itself | 23.4, 8.4, 8.4 | 5.4, 2.1, 1.7 | 82, 82, 76 |
| **One worker runs the short tasks of all idle loops** | 27.2, 11.0, 8.6 | 5.4, 2.3, 2.2 | 79, 82, 80 |

The gain in latency is within the noise here. It shows beside 120,000 reads a second, which touch 40 loops per request: with the worker,
accepted p99 went from 32.8, 17.2 and 15.0 to 17.9, 14.8 and 12.2 ms, and the balance p50 from 22.8, 19.5 and 18.0 to 18.5, 15.5 and 15.6 ms.

The second design is slightly faster, but it was a throwaway. A task may read a slow disk, and its caller may be the reader of a peer's
connection, so one cold lookup would hold back every heartbeat of that peer. A blocked worker delays only its own group, until those loops'
next tasks.

The first version started a goroutine for each group, and growing their stacks was 4% of a node's CPU. Workers now stay.

Two more changes took work off the path: a block's hashing moved off its loop, which it had held for 1 ms at the median and 3 to 6 ms at
p99, and a write to a peer yields first (reads-beside-the-peak.md).

`GOMAXPROCS=8` on the 4-core nodes, meant to cover threads that are blocked in fsync, changed nothing: with reads, accepted p99 was 9.6, 10.9
and 9.1 ms against 11.6, 10.1 and 9.2 ms.
