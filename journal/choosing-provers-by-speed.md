# Choosing provers by their speed

## Problem

Without faults, p99 was about 690 ms with 0.2 s proofs: 250 ms for the block, 25 ms for ordering and the rest for the proof. The same
proof took from 200 to 550 ms. The goal was 15% less at the same iteration count and prover cores.

## Where the spread comes from

Ten virtual machines of 8 cores (AMD EPYC, shared hosts) ran only the delay function, 196,608 iterations a job.

| Busy cores of each machine | 1 | 2 | 4 | 4, even-numbered | 6 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| Median job, ms | 288 | 264 | 273 | 252 | 282 | 284 |

The fastest job took 175 ms. **The guess that our own jobs slow each other was wrong:** a job alone on its machine is no faster than one
of eight. The machines show one thread per core, and the other thread belongs to some other tenant. So "one job per physical core first"
has nothing to act on here and was not built. Where the topology is visible, workers stay unbound up to half of the cores, and the kernel
does it.

At 70% load the machines' medians ranged from 266 to 345 ms, and cores of one machine differed by up to 20%. A core's speed had a
correlation of 0.90 with its speed 25 ms later, and 0.61 after 200 ms. Recent speed therefore predicts much of one proof.

Replaying those traces under each policy gave this final p99, in ms:

| Policy | As recorded | Two machines made 10% and 30% slower |
| --- | --- | --- |
| Random prover | 640 | 735 |
| Fastest prover with a free worker | 590 | 585 |
| Fastest free core | 590 | 590 |
| Random, and race a second prover | 620 | 705 |
| Random, and move slow jobs | 605 | 615 |
| Fastest prover, and move slow jobs | 585 | 585 |

A speed per core gained nothing over one per prover, so it was not built.

## Separate machines

One cluster for all runs: 6 nodes of 4 cores, 5 orderers of 2, 15 provers of 8, 40 million accounts, 64 shards, 60,000 transfers/s on the
stream, 30% cross-shard, Zipf payees, 200,000 iterations, one block per proof. Each figure is one run of 20 s after 10 s of warm-up, in mixed
order. No transfer was refused and no answer was wrong. The switches are in 106cbcf and f0e3ecb, and were removed in 6520e5c.

| Policy | Final p99, ms | p99.9 | Proof p99 | Extra jobs per proof | Busy prover cores |
| --- | --- | --- | --- | --- | --- |
| 73e1cfb | 698, 688 | 896, 831 | 480, 467 | 0.003 | 81, 80 |
| Resumable jobs only | 713 | 1,019 | 486 | 0.04 | 83 |
| Race while a tenth of the workers is free | 670 | 849 | 448 | 0.74 | 98 |
| Push a slow job to any faster free worker | 634 | 675 | 392 | 1.3 | 98 |
| Rank by speed | 655, 659 | 719, 728 | 439, 446 | 0.07 | 76, 78 |
| Rank, and push | 631 | 666 | 391 | 0.86 | 95 |
| Rank, and move by offer: late at 1.0 times the median, gain of 20 ms, no overlap | 671 | 743 | 361 | 3.1 | 91 |
| The same: 1.05, 25 ms, overlap of 50 ms | 630 | 672 | 367 | 1.6 | 100 |
| 1.1, 25 ms, no overlap | 631 | 674 | 362 | 2.4 | 87 |
| 1.15, 40 ms, overlap of 50 ms | 633 | 667 | 382 | 0.81 | 90 |
| **1.25, 50 ms, overlap of 50 ms (chosen)** | **639** | **671** | 391 | 0.39 | 84 |

- The replay overrated ranking. Real nodes act on stale counts of free workers, and cores of one machine differ.
- A move costs about 6 ms that the proof's own duration does not show. The most eager setting had the best proof p99 and a bad final p99.
- Pushing sent 38% to 46% of its jobs to provers that had become busy. A move by offer never does, and takes the next fast worker that frees up.
- Racing pays least: its copies fill the fast machines, so first attempts get the slow ones.
- All these runs had a bug that probably explains most of the 0.04 extra jobs of the second row: between two samples, a running worker could report
  itself as stalled. It was fixed afterwards, in 41331ad.

## Result: 8%, not 15%

p99 fell by 8% and p99.9 by 22%. Every setting that moves jobs ends near 630 ms, because moving only spreads the slow cores' time over
all jobs. The mean proof still takes 290 to 300 ms on these hosts, and with no spread at all p99 would be about 250 + 295 + 35 = 580 ms.
The rest needs faster cores, cheaper proofs or shorter blocks.

A later run with a p99 of 659 ms gives the means of 4,780 blocks:

| Stage | ms |
| --- | --- |
| Wait for the seal, at p99 | 247 |
| Proof | 319 |
| Hashing, dispatch, moves and verification | 18 |
| Ordering, until the leader commits the block | 19 |
| **Sum: the p99 if every proof took the mean** | **603** |

So 580 ms is below the floor of these hosts. Without any spread and without any overhead it would be 566 ms.

## Long proofs

With 3 s proofs and 54% of the workers busy, a proof took 4.35 s at the median and 5.35 s at p99: from about 3 s on the fastest machine to over 5 s on the
slowest. That is the quarter by which a job may be late. A margin of 100 ms instead (b7f96cb, removed in 70dca30) moved each job 4.5 times instead of
0.5. On other machines, p99 was then 5,367 ms against 5,404 and the worst fault-free second +365 ms against +227, so it was not kept.

## Saturated links

A job carries about 330 bytes per transfer. When 73e1cfb was offered 4.5 million transfers/s with four prover machines, their links
saturated, jobs timed out in the queue, and three of four that arrived were repeats. Moves would add to that.
`TestSaturatedLinksCarryFewDuplicates` reproduces it in simulated time, with links that can carry 400 jobs:

| Design | Proofs |
| --- | --- |
| Fixed timeout for the first report | 123 |
| Timeout from the observed delivery time | 295 |
| The same, and no new job while one is 150 ms under way | 274 |
| The same timeout, and a window of undelivered jobs (chosen) | 378 |

The third design lets a burst of jobs through whenever the late one is given up. The window was not measured on saturated real links.
