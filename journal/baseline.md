# The baseline

The baseline is commit 86d206a, the first with tests on real processes for payments, consistent reads, resends, cheating
executors, a crash of everything and bad input. It already had the log-structured indexes. Its nodes pushed proof jobs.

## First run

A few commits earlier (a2a7814), on a busy 32-core machine with 40 million accounts, 64 shards, 3 nodes and 16 prover workers: ready
in 2.9 s. At 60,000/s for 20 s, with Zipf payees and 30% cross-shard, final p50 was 791 ms and p99 1,772 ms, accepted p99 14 ms, with
3.3 blocks per proof, no refusal and no wrong answer. The audit took 15 s.

## The figures to compare against

That run is not comparable with later ones: its calibration ran under load, and made proofs about half as costly as they are now.
`SERVER=<baseline binary> UP_FLAGS="--prover-workers 7" scripts/benchmark` gives the old cluster today's proof cost, generator and
worker count. Three runs of 12 s on a quiet 32-core machine:

| Offered | Final per second | Final p99, ms | Refused | CPU seconds of nodes and orderers |
| --- | --- | --- | --- | --- |
| 60,000/s | all | 2,058, 2,503, 2,703 | 0 | 87, 80, 74 |
| 400,000/s | 215,000, 299,000, 339,000 | 10,396, 5,898, 4,346 | 55%, 29%, 8% | 150, 131, 135 |

## With the baseline's own defaults

One series left out `--prover-workers 7` by mistake, so the baseline ran its default of 16 workers. It was repeated with 28 for
[earlier-figures.md](earlier-figures.md). Three alternating runs against b221f83:

| | Baseline | b221f83 |
| --- | --- | --- |
| Final p99 at 60,000/s, ms | 2,478, 2,333, 2,677 | 1,379, 1,286, 1,258 |
| Final per second, of 500,000 | 242,000, 240,000, 257,000 | 384,000, 410,000, 399,000 |

## Against 73e1cfb

With 28 workers and the same proof cost, in three alternating runs of 12 s. The host's load fell during them, which favours the second column.

| | Baseline | 73e1cfb |
| --- | --- | --- |
| Final p99 at 60,000/s, ms | 1,692, 2,587, 1,506 | 1,258, 1,096, 944 |
| Its proof p50, ms | 389, 390, 336 | 403, 278, 248 |
| Final per second, of 500,000 | 292,000, 332,000, 380,000 | 435,000, 483,000, 498,000 |

[earlier-figures.md](earlier-figures.md) has the same comparison for the current release. Its ratio of p99s at 60,000/s is 0.82 and this one's is 0.65, although the two later
releases are equal when they alternate. Ratios from different hosts do not multiply.
