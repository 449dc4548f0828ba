# The proof and its cost model

## Problem

Orderers must accept only correct blocks without executing them, and a proof must cost 0.2 to 3 s of real CPU work.
A delay function gives the cost but says nothing about correctness, so a separate process re-executes and signs.

## Decisions

- **Wesolowski over RSA-1024.** A modulus generated at genesis would let its generator skip the work. The digits were compared
  with public copies of the challenge number.
- **Steps of 2,048 iterations,** one `big.Int.Exp` each, for progress and cancellation. The certificate uses one checkpoint
  per step and costs as much as the squarings. A cheaper certificate was not built: the total time is fixed, so it would only raise the iteration count.
- **The input includes the prover's key,** so one prover cannot sign another's work. The price: a duplicate cannot resume from
  a failed prover's checkpoint, so a failure late in a 3 s proof costs nearly 3 s.
- **The witness check runs beside the delay function,** and the signature waits for both. It took 3 µs per operation (0.29 s
  for 97,498), which in sequence would add about 25 ms to a full proof.

## Calibration: the first version was wrong

It used the lower quartile of 128 step times, on the guess that load shows as occasional preemption. A count calibrated on
the loaded machine then gave 116 ms proofs on the quiet one, for a requested 200 ms. Under load nearly *every* step is slow,
most likely because the virtual cores share physical ones. Iterations for 200 ms, six interleaved trials, 32-core EPYC, load average 49:

| Estimator | Lowest | Highest |
| --- | --- | --- |
| Lower quartile of 128 steps | 95,636 | 124,698 |
| Fastest of 128 steps | 100,583 | 155,143 |
| Fastest 63-iteration probe on 8 threads, times the median ratio of step to probe (chosen) | 203,983 | 211,726 |

The fastest step was the obvious fix and is not enough: no whole millisecond was undisturbed. With the chosen estimator a 200 ms
proof took 260 to 425 ms on the busy machine. Figures from before 2246972 had proofs of about half the cost and are not comparable.

## A longer block against one proof over several blocks

`pollard bench`, 60,000/s for 10 s, 40 million accounts, 64 shards, 30% cross-shard, 16 workers, 200 ms proofs. The longer block is 6030ebc with
`shard.BlockInterval` at 1.6 s (64 shards × 0.4 s / 16 workers) and `--max-blocks-per-proof 1`. The runs alternated at load averages of 88 to 113,
so both designs were overloaded and only the comparison means anything.

| Design | Final p50, s | Final p99, s | Proof p99, s | Refused |
| --- | --- | --- | --- | --- |
| 250 ms blocks, several per proof (chosen) | 2.4, 3.2, 1.6 | 4.3, 6.4, 2.6 | 1.2, 1.7, 0.7 | 44,657; 159,592; 0 |
| 1.6 s blocks, one per proof | 4.5, 6.1, 5.9 | 7.3, 10.8, 9.2 | 0.9, 1.3, 1.2 | 16,507; 137,402; 102,912 |

A fixed interval is right for one proof time only. Proofs were slower than the 0.4 s that it was sized for, so its queue grew, while runs
simply became longer. With a correctly sized interval the two may be close; that was not measured.

## Calibration: one round was not always enough

One of four clusters that were created under heavy load got proofs that were 24% cheaper. Probe times have two modes: 50 µs on an
undisturbed core, in 2 to 6% of the samples under load, and 63 to 75 µs otherwise. A round with none of the first kind would be off by that much.
Waiting for the fastest probe to repeat would not help, since the slow mode repeats too. The spread tells the cases apart: the median is
expected near the fastest probe on an idle machine, and was 1.33 to 1.49 times it when both modes occurred. Between 1.03 and 1.25, calibration now
repeats, for at most 8 rounds, and keeps the highest count. The failure did not recur in 44 trials, so the rule's effect on it is
unconfirmed. Beside 48 spinning processes, 20 calibrations gave 186,000 to 189,000 iterations, and two of them repeated.

## Caps from the measured proof time

Proofs of 3 s that took 6 s caused 0.18% refusals with workers to spare, as the backlog's caps allowed for twice the configured time. The caps on
age and weight now use the pool's median speed, up to three times the configured time. The cap on blocks already covered that. Scaling the
inbox's cap too was a mistake, which an end-to-end test found: nodes measure different times, and all payers must apply one cap. The
run on separate machines was not repeated.
