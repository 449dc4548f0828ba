# Stalled provers and slow links

All figures are simulated, with one seed unless stated. They come from `internal/prover/dispatcher/slowness_test.go` (dispatchers
and provers) and `test/simulation/prover_scenarios_test.go` (whole cluster), run with `-v`. Proofs take 0.2 s unless stated.

## A prover that reports but does not compute

Any report renewed an attempt. A stalled worker was caught only by the speed that it reported. That speed is ignored while
the pool is congested, and says nothing after the last step, when the witness check may still hang.

| Fault | Before | After |
| --- | --- | --- |
| Cluster, one prover of four takes no step: rise of the worst latency | 85 ms | 70 ms |
| The same, 8.5 times slower | 47 ms | 74 ms |
| The same, its witness checks hang | 7 of 8 shards stuck after 90 s | 335 ms, and 21 ms after the first second |
| Congested pool, one worker takes no step: seal to proof at 0.2, 1 and 3 s | none in 60 s | 0.51, 2.07, 5.91 s |
| The same, 12 times slower | 2.4, 12, 36 s | 0.48, 1.88, 5.18 s |
| The same, a hung witness check | none in 60 s | 0.53, 2.16, 6.16 s |

An attempt must now reach each third of the proof, and then its result, within the median prover's proof time plus 150 ms. A timer
that any progress renews would have let a trickle keep the job. Expiry starts a duplicate beside the attempt, and doubles the job's timeout.
A prover's reported speed also falls while none of its jobs advances, so every node avoids it.

Two attempts failed:

- The timeout first learned from all milestones, and a stalled prover stayed slow until its next proof. With witness checks of 0 to 4 s
  on every prover, that sent 1.40 jobs for each proof. Learning only from the last milestone, which holds that wait, and avoiding the prover for 1 s gives 1.03 (1.10 before).
  The flag might also never have cleared, since a probe that falls behind is cancelled.
- Rounding a prover's speed up made equally slow provers differ by 10% in tests with few iterations, and jobs moved for nothing.

## Slow links

An offer reserved a worker for 150 ms. A job that came later found it taken and was rejected, every time. And a worker idled for
a round trip after each offer.

Three changes: a prover queues up to one job per worker; it offers a worker one round trip before it expects it to be free; and the timeouts of
reports, demands and leases follow the median link's jitter. The median keeps one pausing prover from lengthening its own detection.

| | Before | After | No queue | No early offer | No jitter |
| --- | --- | --- | --- | --- | --- |
| One node of four sends 200 ms later: proofs of each of its shards, of an equal share of 25 | 0 | 25 to 33 | 3 to 5 | 21 to 27 | |
| 32 workers a 70 ms round trip away: share of the local proof rate | 74% | 100% | 88% | 86% | |
| Every link 1 s each way: jobs / proofs in a minute, on 4 workers | 93 / 93 | 558 / 558 | | | 584 / 584 |
| 3 s each way | 108 / 48 | 249 / 249 | | | 221 / 221 |
| 0 to 2 s | 171 / 101 | 271 / 270 | | | 441 / 361 |
| Messages pass only every 2 s | 11 / 0 | 63 / 63 | | | 16 / 0 |

A first version reserved a worker from the offer on, and added the round trip to a distant node's waiting time. With one node 400 ms away, the
pool made 296 of 400 possible proofs, and the near shards got 15 to 17. Now a near node may take a worker for which a later job is on its way, and the pool makes 391.

## What remains

Early offers favor the distant node a little: the other shards get 21 to 25 proofs above. In the whole cluster, with provers of one worker each, the
least served shard got 6 to 9 of an equal share of 10 jobs in 4 s, over 12 seeds. Nothing here was measured on real links.
