# Reads were shed while cores were idle

## Problem

At [the brief's size](brief-size.md), 1.5 to 36% of the reads were refused while the nodes were a quarter to a third idle. The hosts withheld CPU time.

The rig has three nodes of 2 cores, 16 shards, sleeping provers and TLS, with single JSON calls and two reads for each payment. Each node is stopped for 30 ms of every 70. A trace of the shedder's inputs showed this while it refused reads:

| In 200 ms | |
| --- | --- |
| CPU time of the node | 0.5 to 0.7 cores |
| Wait in the socket: least; mean; greatest | 0; 2 to 27; 34 to 61 ms |
| Mean wait for a core | 0.1 to 1.1 ms |

So the socket's delay tripped it. An overload was any delay above 8 ms that recurred for 250 ms, with gaps of up to 50 ms **plus that delay**. Every stall renewed it, although the queue was empty in between. The wait for a core has the
same fault, since the runtime's histogram includes the wait of a thread for its host.

## Decision

**Only a standing queue starts the shedding.** `congestion.QueueDetector` adds up the time for which a queue is above its target, and subtracts three times the time for which it is below. At 750 ms the queue stands. So a queue that is short for a quarter of the
time never does. The time between a short and a long observation counts for neither, so a stall of any length is free, and only the catching up counts.

Each server loop has one, with a target of 10 ms, since one loop can saturate alone. The run queue has one, which follows the probes and not the histogram.

**It lasts while the process uses 80% of its cores,** [counting the calls that it refuses](payments-beside-a-flood-of-resends.md). The first version had only the detectors. Refusals shorten the queue, which earned the next 750 ms of tolerance, so the delay of a real overload swung between 0 and 300 ms or more.

| Option | Why not |
| --- | --- |
| Higher targets, such as 50 ms | A longer stall passes any constant, and every refusal of a real overload would take that long |
| Only the spare CPU time | A stopped process and a single saturated loop both seem to have some |
| A fixed or doubling time for which shedding lasts | It refuses beside idle cores for that long after each real overload |
| The growth of the socket's unread bytes | It would recognize an overload in about 0.4 s instead of 1 s, but full buffers do not grow. Not built |

## Measurements

Runs of 8 s, on a shared machine, at 16,200 payments and 32,400 reads a second. No answer was wrong.

| Nodes that stop for 30 ms of every 70 | Refused reads | Balance p99 |
| --- | --- | --- |
| Before | 881; 866 | 106; 102 ms |
| After | 0; 0; 0 | 87; 79; 64 ms |

The earlier rule refused few here, because 3,000 reads a second for each core are always admitted, and this load is not far above that.

**The cost.** A real overload is refused after a second instead of 250 ms, so its first refusals are later. On a node that gets well under 80% of its cores, the delay of a slight but lasting overload swings.

**Tests.** `TestDelaysWithoutAStandingQueueRefuseNoRead`, `TestShortWaitsShedNoReadWhileCoresAreOftenIdle`, `TestLoopWithIdleTimeHasNoStandingQueueAfterStalls` and `TestSaturationLastsFromAStandingQueueUntilCoresAreIdle`.
