# The cost of a cluster with little load

## Problem

With 8 shards and 600 payments a second, nodes and orderers used 2.6 to 2.9 cores of an idle machine, including the calls. With 64 shards they used
4.4 cores, against a calculated floor of 0.9. **No change that we tried lowers that cost notably.** This file says where it goes.

## Where it goes

Three nodes and five orderers with `GOMAXPROCS=32` on four cores, 2,000 transfers a second from inside the nodes, and **provers that slept**.
Cores that are never idle for long wake more cheaply than those of an idle machine, so these figures are lower.

| Cores | Nodes | Orderers |
| --- | --- | --- |
| 8 shards, no load | 0.18 | 0.18 |
| 8 shards | 0.39 | 0.37 |
| 64 shards, no load; on a busier host | 0.32 | 0.25 |
| 64 shards; on that host | 1.23 | 1.08 |

With 8 shards, nodes and orderers make 2,700 socket writes and 16,500 context switches a second:

| Switches a second | Thread |
| --- | --- |
| 5,000 | One that Go woke in case there was more work. Each return from the network poller wakes one |
| 4,300 | The runtime's monitor, which a system call of an idle process wakes |
| 3,800 | The network poller |
| 1,200 | One in `fdatasync` |

The messages are mostly heartbeats and provers' reports, whose intervals set the failover times. With 64 shards, checking proofs takes 0.43
cores and fsyncs 0.18. The cost model and the durability of a block fix both.

## What we tried

The variants of a row ran at the same time on the same cores, with 8 shards.

| Variant | Without | With |
| --- | --- | --- |
| Peers' sockets use raw system calls, which do not wake the monitor | 0.73, 0.75 | 0.74, 0.75 |
| That, and no system call for the suspended time | 0.77 | 0.76 |
| That, with `GOMAXPROCS` 4 for nodes and 2 for orderers | 0.77 | 0.69 |
| No yield before a write to a peer | 0.76, 0.70 | 0.76, 0.70 |
| One ticker for all periodic tasks, and lasting goroutines for work off the loops | 0.76, 0.70 | 0.76, 0.70 |
| The same with 64 shards | 1.43 | 1.39 |

**The wrong guess** was that the sockets wake the monitor. They do, but so does the next fsync or `stat`. Only the provers gained, by 0.05 cores.
A limit on threads would have to grow in time for a step in load, and gains little on machines of the recommended size. None of these was kept.

The floor assumed 11 µs for a message. In a process that was idle, each context switch comes with about 45 µs of cold caches and of the
hypervisor's work. The cost is therefore not additive: a busy node handles the same heartbeats on threads that are already running.
