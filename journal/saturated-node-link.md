# The wait for provers was a wait for the node's link

## Problem

Blocks seemed to wait for idle provers: 110 ms at p99 with provers 39% idle in [the brief's size](brief-size.md), and 368 ms with provers 36% busy at [the national peak](national-peak.md).
The guesses were dispatchers that do not know each other's assignments, shards that seal in phase, and stale load reports. **All three were wrong.** `pollard_dispatcher_wait_seconds` is everything from a seal to its verified proof except
the proof, so we first divided it (`pollard_dispatcher_stage_seconds`).

| p50; p99 in ms | The whole wait | `queue`: for a worker | `delivery`: the job's transfer | `verification` |
| --- | --- | --- | --- | --- |
| 64 shards, 3 nodes, 24 provers of 8 sleeping workers and 30,000/s, on 10 quiet cores | 2.5; 16 | 0.9; 8 | 1.2; 9 | 0.2; 2 |
| The brief's size on separate machines, on better hosts than before and with the same assignment | 11; 47 | | | |
| The national peak on 84 machines | 51; 291 | 7; 29 | **39; 243** | 0.5; 5 |

With small jobs the wait follows the hosts' stalls: a job passes four times through the node and twice through the prover. In the run with 110 ms, a majority's copies took 64 ms at p99 and the ordering 121.

At the national peak a job has 3 MB. The mean delivery time depended on the sending node, from 29 to 145 ms, and each node sends 8 to 17 jobs a second. So the slowest nodes' links were nearly full. In 42 s without a fault, moves added 28% to the jobs, and 21 jobs timed out as lost.

## The collapse

The delivery time, the timeout and the window were kept for each prover. A node sends each prover about one job a second, so a queue on its own link looked like a loss at many provers, and their duplicates joined that queue.

`BenchmarkUnevenPool/200ms/regions` in the dispatcher now gives each of 24 nodes a link that takes 20 to 35 ms for a job, and 65 ms on every eighth. It has 39 uneven provers, in simulated time. Each cell has three seeds.

| Design | p99 from seal to proof, ms | Jobs for each proof |
| --- | --- | --- |
| Before | 5,754; 5,893; 5,332 | 1.31 |
| A move costs three of the node's mean deliveries | 5,327; 5,538; 5,017 | 1.22 |
| A job's timeout grows by that mean for each job that precedes it | 775; 549; 642 | 1.20 |
| **Both (chosen)** | **507; 516; 519** | 1.14 |
| The timeout, and no move while a job is under way | 525; 509; 519 | 1.17 |
| The timeout, and no move of a late job at all | 532; 512; 523 | 1.05 |

With 55 ms on the slowest links, the old design had 938, 548 and 535 ms. **The model's queue is first in, first out, and its collapse is worse than any real run's.** The fix was not measured on real links when this was written.

**Cost.** A job that is really lost is resent later by two or more mean deliveries: some milliseconds with small jobs, and at most 2 s. `TestBusyLinkOfANodeDoesNotCollapse` had a p99 of 1.6 to 1.7 s without the fix.

## Smaller findings

| Finding | Change | Gain, in the model with stalls on one site and in three regions |
| --- | --- | --- |
| Every progress report widened the search for a worker, so slower provers were asked before the fastest had answered | Only answers and ticks do | 38% and 19% fewer messages, but p99 **rose** by 5 to 14 ms |
| That had hidden a stale report: a prover that was full once ranked last until the next poll, up to 500 ms later | It ranks last for 100 ms | p99 fell by 4 to 13 ms, to about where it was |
| A prover rejected an offered job as busy if nearer nodes had filled its queue meanwhile | It queues every offered job | 13 rejections in 30 s became 0 on a link of 200 ms |

These gained nothing beyond the noise of about 10 ms: asking three provers at once, moving at 1.15 times the median proof, and moving only to a prover above the median.

## What remains

The transfer itself: 3 MB take 20 to 40 ms on these machines. The witness is [almost only hashes](cost-between-processes.md), so it does not compress. Starting the delay function before the witness has arrived would hide it, but no real prover could do that.
With the manual's sizing at 0.2 s, moves still add 80% to the jobs and 16% to the work. Moving only at 1.4 times the median cuts that to 20% and 4% at the same p99, but costs 10 ms where more workers are spare, so it stays.
