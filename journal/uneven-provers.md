# Long proofs on uneven and scarce provers

## Problem

With 3 s proofs on [separate machines](brief-size.md), the median proof took 5.4 s and the slowest 1% took 8.4 s. 192 workers give each of 64 shards a job every 1.8 s, so a payment should take at most 7.2 s. The p99 was 9.9 s, and 28 s with faults.

| Part of that p99 | Least, s | Measured | Why |
| --- | --- | --- | --- |
| Waiting for a worker | 1.8 | 4.0 | The shards took all workers at once, and those became free at once |
| The proof | 5.4 | 8.4 | No job left a slow machine while workers were short. Later blocks are ordered only after it |

## Rigs

All use eight kinds of machine, 1.45 to 2.7 times slower than the configured time.

- **The model:** `BenchmarkUnevenPool` in the dispatcher, with 64 shards in simulated time. Speeds also vary by 12%. It measures from a seal until that block and all earlier ones are proven.
- **The simulation:** `go test ./test/simulation -run LongProofsThrough -v -long-proof-shards 64 -long-proof-workers N`, the whole cluster at constant speeds.
- **Real processes** on 10 or 12 cores: 32 shards, 3 nodes, 16 provers and 10,000 transfers a second. **The provers sleep**, through a build overlay that is not kept, and report logs of the real size. 64 shards with 1,400 sleeping jobs saturated those cores.

## Each change

The model's p99 in ms, with one seed, and in parentheses the jobs for each proof. The manual's sizing for the measured 5.4 s is 29 workers for each shard, and for the configured 3 s it is 16.

| Design | 3 workers for each shard | 16 | 29 |
| --- | --- | --- | --- |
| Before, with the cheaper reports below | 10,584 (1.0) | 8,620 (1.1) | 6,110 (1.3) |
| Pacing by shard alone | 9,910 (1.2) | 8,887 (1.0) | |
| Moves alone, once a job is predicted to be 400 ms late | 9,518 (4.4) | 6,176 (4.8) | |
| Both | 7,694 (4.4) | 6,137 (4.8) | 5,700 (1.6) |
| Both, but a job moves only once it **is** 400 ms behind | 7,779 (3.1) | 6,240 (2.9) | 5,904 (1.1) |
| The same, and with short workers only to a prover above the median | 7,777 (2.4) | 6,322 (2.2) | 5,904 (1.1) |
| The same at 250 ms | 7,902 (2.7) | 6,412 (2.4) | 5,784 (1.2) |
| The same without averaged speeds | 8,087 (2.5) | 6,684 (2.6) | 5,753 (1.4) |
| **Chosen:** 300 ms, and pacing by node | 7,553 (2.6) | 6,333 (2.3) | 5,836 (1.2) |

The last two cells of that row were measured while the pacer ran a tenth faster.

- **Moves.** The old rule said that with short workers a move only passes the slow worker on. That is true, and it is the gain: every job gets nearly the mean speed. Predicted lateness moved each job through a chain of ever faster machines. Waiting for the actual lag halves the moves.
- **Pacing** gains little alone and 1.8 s with moves, because equal proof times keep a burst together for ever.
- **Pacing by shard** (8d2bea75, replaced in f701a942) left the shards in phase, and did nothing at one worker for each: 45 of 48 proofs ended in one block interval, whose commits overloaded the nodes. A token bucket for each node has at most 10.
  Its first version ran a tenth or a quarter faster than the workers, so that none would idle. That only left a gap in every round: the wait's p99 was 2.1 to 2.5 s, against 2.0 at the exact rate.
- **Two mistakes of that version.** Full runs took tokens too, which could have left none for a quiet shard. And moves ended whenever a node predicted a long wait, as it does after gaining shards. The return of a node then raised p99 to 9.5 s in the
  simulation, and the worst second to 11.9 and 9.1 s in two real runs. Moves now end only while a full proof waits.
- **Averaged speeds.** A prover's own average spans 60 ms, which is noise for a proof of 5 s. Failures are still detected from it.
- **Reports.** Each one packed all runs and searched all jobs, and `append` copied a job's log of 190 kB five times. With 1,400 jobs in flight those were 6% and 10% of a node's profile. The model's messages fell from 42,000 to 18,000 a second.

**Cost.** With short workers, a proof is sent 2.3 to 2.6 times, and the provers do 2 to 3% more work. Those moves end when shards refuse operations for lack of provers, and full runs are never paced, so the highest rate does not change. Proofs of 0.2 s are never paced.

## Through the three failures

Final p99 in ms, in the simulation with 64 shards. "After" is 8d2bea75. The final code had 7,708 to 8,140 with 3 workers for each of 32 shards. No proof started again from nothing, before or after.

| Workers for each shard | | No fault | A prover runs a tenth of the time | A node loses power | The ordering leader does |
| --- | --- | --- | --- | --- | --- |
| 29; the goal is 6,650 | Before | 6,008 | 6,044 | 5,996 | 5,996 |
| | After | 6,007 | 5,996 | 5,965 | 5,983 |
| 16 | Before | 8,258 | 8,296 | 8,286 | 8,233 |
| | After | 6,250 | 6,280 | 6,303 | 6,257 |
| 3; the least is 7,200 | Before | 9,273 | 10,005 | 9,596 | 9,595 |
| | After | 7,738 | 7,672 | 7,794 | 7,833 |

| Real processes, one run each: final p99; the worst second, ms | Before | After |
| --- | --- | --- |
| 29 workers for each shard, whose median proof took 5.05 s | 6,017; 6,390 | 5,804; 5,951 |
| The same through the three failures | 6,005; 6,210 | 5,833; 5,935 |
| 3 workers for each shard, whose median proof took 5.3 to 5.4 s | 9,708; 11,534, and 1,151 refusals | 7,733; 8,004 |
| The same through the three failures | 9,855; 11,485, and 1,074 refusals | 7,893; 8,790 |

**So the failures never cost the proofs much, and enough provers already met the goal.** The 28 s did not come back in any rig. In that run the nodes were overloaded and the generators fell up to 20 s behind.
If the slow prover is an eighth of a scarce pool, p99 rises by 0.4 to 0.5 s, since those workers are missing.

**Tests.** `TestFewUnevenWorkersGiveNearlyTheLeastLatency`, `TestLongProofsOnOneWorkerForEachShardEndEvenly`, `TestMergedLogIsAllocatedOnce` and `TestLongProofsThroughFailures`.

## A test that measured something else

One seed of `TestReadsTakeOneRoundTripFromEveryRegion` failed after these changes, with 655 ms for a bound of 630, although no proof took over 228 ms. A random client had spent a measured payer's balance, so that payer's next payment waited for the ordering
of its debits. The scenarios of the provers already keep random clients from their payers, and those of the regions now do too.

## The pacer stalled shards beside a pinned prover

An independent review found this by reading. A token went to the oldest waiting run, whether or not a prover could take it. With pinned provers and proofs of a second or more, the run of a shard whose prover had died
held the node's only token, and its other shards got no proof: the brief's first failure. No test had combined pinning with long proofs.

A cluster with a pinned prover is now not paced. Skipping only the runs that no prover can take would have left the same stall behind a prover that is slow but alive. The cost is that such a cluster keeps the bursts.
`TestPausedPinnedProverStallsOnlyItsShardWithLongProofs` shows it.
