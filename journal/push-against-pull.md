# Push against pull for proof jobs

## Problem

Many nodes share the provers with no scheduler. With a free worker anywhere, a block must start within milliseconds. With none,
shards need fair turns and full proofs.

## Options

- **Push** (f4fd4ae): nodes poll each prover's load every 50 ms and send jobs to the least loaded.
- **Push, then pull** (d16bd06, removed in cc58c00): up to two pushes to a worker believed free; a busy prover rejects the job; then as pull.
- **Pull:** nodes queue the ages of their waiting blocks. A prover offers each free worker to the oldest, and the node packs the run at that moment.

## Simulated time

`go test -bench Assignment -benchtime 1x ./internal/prover/dispatcher`: 16 nodes, 64 shards, 0.1 to 0.5 ms one way, no bandwidth limit, one seed.
The wait is from seal to verified proof, less the nominal proof time. At 3 s about 7 ms of it is the simulator's delay per step.

| Workers, proof time | Design | Wait p50, ms | Wait p99, ms | Jobs sent per proof | Messages/s |
| --- | --- | --- | --- | --- | --- |
| 72, 0.2 s | push | 2.0 | 172 | 1.00 | 6,279 |
| | push, then pull | 1.7 | 2.9 | 1.09 | 3,251 |
| | pull, 4 provers asked at once | 2.2 | 3.0 | 1.00 | 10,216 |
| | pull, 2 (chosen) | 2.3 | 3.1 | 1.00 | 6,449 |
| 56, 0.2 s | push | 75 | 448 | 1.00 | 4,997 |
| | push, then pull | 2.0 | 4.3 | 1.53 | 4,609 |
| | pull, 2 | 2.4 | 3.5 | 1.00 | 7,367 |
| 16, 0.2 s | push | 585 | 2,397 | 1.01 | 1,440 |
| | push, then pull | 401 | 797 | 1.01 | 1,683 |
| | pull, 2 | 402 | 798 | 1.00 | 1,691 |
| 1,040, 3 s | push | 9.0 | 2,987 | 1.00 | 83,819 |
| | push, then pull | 8.9 | 9.9 | 1.02 | 15,258 |
| | pull, 2 | 9.5 | 10.5 | 1.00 | 19,939 |

With push, nodes act on the same stale load and choose the same prover. It is also unfair: where pull gave every shard at least 23 of a
possible 25 proofs, push gave some 13.

## Real processes

One 32-core EPYC at load averages of 28 to 149 from other work, so only the ranking counts. Runs of 10 s alternated, with 200 ms proofs
and 30% cross-shard; pull asked 4 provers at once. No answer was wrong.

| 64 shards, 40 million accounts, 16 workers, 60,000/s | Final p99, s | Proof p99, s | Refused |
| --- | --- | --- | --- |
| push | 14.2, 10.3, 9.0 | 1.2, 1.1, 1.1 | 174,625; 111,750; 152,992 |
| push, then pull | 4.3, 6.4, 2.6 | 1.2, 1.7, 0.7 | 44,657; 159,592; 0 |
| pull | 5.2, 4.6, 4.9 | 1.6, 1.3, 1.3 | 102,936; 80,795; 84,367 |

With 8 shards, 20 workers and 7,500/s, three of six runs had enough CPU for one proof per block. The mean wait was 2.1 and 2.2 ms for pull
and 1.7 ms with pushes; final p99 was 627, 638 and 626 ms at a proof p99 of 414, 423 and 420 ms. The other three had a proof p99 of 1.2 to 1.5 s and a final p99 of 1.6 (pull), 1.8 and 2.0 s.

## Decision

Pull. The guess was that pushing first would be worth its code. It saves 0.4 ms, resends whole witnesses near saturation, and sends
new jobs to a prover that has just died, which an offer nearly rules out.

## Slow provers

A prover reports its own speed, so every node avoids a slow one without trying it. Slowness is relative to the pool's median: on the
oversubscribed machine above, pull duplicated 1 to 4% of its jobs. A slow prover is measured again with redundant copies, because a trial
on a real job would put its delay into the p99. Detection by timeout alone, as in the push design, gave latencies of 825 ms (killed) and 1,231 ms (ten
times slower) in the simulated test that pull passes with a limit of 700 ms.

One run on real processes at cc58c00 (8 shards, 7,500/s for 8 s, one of four provers with 8 workers faulty, no refusal or wrong answer):

| Fault | Load average | Final p99, ms | Final maximum, ms | Proof p99, ms |
| --- | --- | --- | --- | --- |
| None | 54 | 626 | 703 | 415 |
| Paused for 3 s | 53 | 934 | 1,200 | 577 |
| Stopped for 90 ms of every 100 | 59 | 1,087 | 1,521 | 1,002 |
| Killed | 72 | 3,176 | 3,482 | 1,527 |

The last two miss the target of 0.5 s. Other load lengthened all proofs during them, so the run cannot separate that from the fault and must be
repeated on a quiet machine. A run at load average 160 had a p99 of 2.2 s with no fault, and 5.0 s and 6,079 refusals with the pause. The
silence timeout then grew in proportion to the pool's slowdown; it now grows only beyond a factor of 2.
