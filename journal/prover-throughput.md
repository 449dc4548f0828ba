# Proofs per second on one machine

## Problem

With the whole cluster on 32 virtual cores, 28 workers made 62 to 77 proofs a second, and final p99 at 60,000/s was 1.3 to 1.6 s
against a goal of 1 s. The explanation so far, shared physical cores, had never been separated from our own waste.

Unless stated: an otherwise idle 32-core EPYC virtual machine, 40 million accounts, 64 shards, 30% cross-shard, Zipf payees, the
stream, 200 ms proofs of about 191,000 iterations, and runs of 6 to 10 s. No answer was wrong. The host's other tenants change the proof
rate by 20% between runs, so each latency stands beside its proof rate.

## The floor

With W workers and P proofs a second, a transfer that just misses its shard's turn waits 64 / P for the next, and W / P for the
proof. So p99 is at least about (64 + W) / P. With 32 workers, 1 s needs P above 96.

`go test -bench Concurrent -benchtime 5x -cpu 1,8,16,20,24,28,32 ./internal/ledger/proof`, with no cluster:

| Workers | 1 | 8 | 16 | 20 | 24 | 28 | 32 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `GOGC=2000`, ms per proof, two runs | 241, 206 | 268, 239 | 283, 252 | 309, 263 | 318, 301 | 333, 305 | 343, 316 |
| Proofs a second | 4, 5 | 30, 33 | 57, 63 | 65, 76 | 75, 80 | 84, 92 | 93, 101 |
| Default `GOGC`, proofs a second | 5 | 34 | 49 | 57 | 61 | 61 | 58 |

Shared physical cores therefore cost a factor of 1.5 to 1.7. Nodes, orderers and the generator need 4.3 cores, which leaves 80 to 88
proofs a second and **a floor of 1.09 to 1.2 s**. The goal is out of reach on these hosts at this proof cost.

## Wrong guess: the collector

The last row matched the cluster's rate, by coincidence. A prover has 64 MiB of headroom between collections, and its profile was 98%
delay function and 0.6% witness check. Workers were idle between jobs for 1% of the time.

The real loss showed in CPU time: 28 busy workers got 21 cores while 5 cores were idle, and the same 5 were idle with 24 or 32
workers. `/proc/PID/task/*/schedstat` showed prover threads waiting in run queues for 10 s a second. The kernel of these machines
packs threads onto busy cores; another kernel may lose less.

## Binding workers to cores

One run each, at 60,000/s. The two groups ran on different machines.

| Placement | Workers | Prover cores | Proofs a second | Final p99, ms | Accepted p99, ms |
| --- | --- | --- | --- | --- | --- |
| None | 28 | 20.6 | 62 | 1,648 | 21 |
| Each prover process on 7 cores | 28 | 21.2 | 68 | 1,464 | 9 |
| Provers on 28 cores, all else on 4 | 28 | 26.1 | 82 | 1,267 | 39 |
| One bound process per worker | 32 | 27.8 | 84 | 1,340 | 19 |
| | | | | | |
| None | 28 | 20.2 | 62 | 1,635 | 21 |
| Return to the own core after each step, unbound | 28, 32 | 24.1, 26.5 | 70, 74 | 1,418, 1,394 | 20, 21 |
| Bind whichever thread runs the step | 28, 32 | 24.5, 27.1 | 72, 80 | 1,376, 1,326 | 15, 17 |
| One locked, bound thread per job (chosen, with 32) | 28, 32 | 24.6, 27.2 | 71, 76 | 1,453, 1,363 | 17, 15 |

A fixed split fails at 400,000/s, where the other processes need 7 cores. The last two get equal CPU time, and the locked thread needs
no bookkeeping. Binding had two costs.

**Other threads got half a core.** With 1.2 to 1.3 million a second offered by one generator, refusal p99 was 10.6 s at the workers'
normal priority, 4.6 s at nice 5, 156 and 203 ms at nice 10 (chosen), and 159 ms at nice 19. That generator is near saturation, and
later runs at nice 10 ranged from 0.2 to 12 s whatever its collector settings; four generators gave 27 to 45 ms on quiet hosts. At
60,000/s, nice 19 lowered accepted p99 from 16 to 9 ms and cost 3 to 6% of the proofs, as nodes used 0.7 cores more.

**A worker cannot leave a core that another program uses.** With two spinning processes beside the cluster, p99 was 1,938 ms with 501
refusals, since one slow worker hardly changes its prover's average speed. The dispatcher now measures each job too and duplicates a slow one:
1,396 ms and no refusal. Under overload that duplicated 5 to 9% of all jobs, so it is off while the queue is congested.

## From the floor to p99

Final p99 above (64 + 32) / P, in three alternating runs:

| Design | ms |
| --- | --- |
| Turns by open time; no early seal | 238, 239, 243 |
| Turns by seal time; seal when a worker is offered | 71, 168, 71 |
| Turns by open time; seal when a worker is offered (chosen) | 114, 35, 47 |

The earlier design, turns by seal time and a seal one assignment ahead, was 90 to 130 ms above the floor with 32 bound workers. It had
avoided letting a worker wait for the seal, but workers are still 98% busy. What remains is mostly the spread of proof times.

## Admission under overload

The caps on the backlog are sized for failovers and hold six full proofs per shard, so accepted transfers took 6 to 8 s. A lower cap
would refuse during an ordering failover, and a cap on the age of the prover queue reacts only after seconds of excess have entered.
The dispatcher instead divides its queue's length by the rate at which it gets workers. Above 1.2 s plus a proof time, the shards
that already have a full proof waiting refuse. Proofs stay full, at 8,100 operations or more. One killed ordering leader and one killed
node at 60,000/s caused no refusal.

## Result

2591e94 against the changes above, alternating. The second column also has other changes of the same day to nodes.

| | Before | After |
| --- | --- | --- |
| 60,000/s: proofs a second | 72, 77, 74 | 83, 88, 94 |
| Final p99, ms | 1,361, 1,317, 1,360 | 1,241, 1,189, 1,126 |
| 400,000/s for 15 s: final p99, ms | 2,449, 2,015, 2,248 | 1,554, 1,485, 1,184 |
| Refused | 9,067, 287, 719 | 0 |
| 1,200,000/s from four generators: final per second | 313,000, 321,000, 329,000 | 375,000, 382,000, 498,000 |
| Final p99, s | 6.3, 7.6, 7.1 | 3.0, 3.0, 2.5 |
| Refusal p99, ms | 141, 60, 48 | 35, 45, 27 |

One run of cf5a692 at 60,000/s for 280 s had a final p99 of 1,265 ms, a proof p50 of 390 ms and no refusal. Memory after each
minute was 7,452, 7,523, 7,537 and 7,506 MiB.

Three more rounds of the new code. In the first, the host withheld 0.7 to 1.6 cores.

| Offered | Final per second | Final p99, s | Refusal p99, ms |
| --- | --- | --- | --- |
| 400,000/s for 40 s | 353,000 (12% refused), 399,000, 400,000 | 2.5, 1.5, 1.8 | 150, none, none |
| 540,000/s | 374,000, 428,000, 451,000 | 2.5, 2.3, 2.2 | 28, 26, 21 |
| 1,350,000/s | 280,000, 356,000, 384,000 | 5.0, 3.3, 3.3 | 701, 37, 35 |

**Three times the capacity gives 75 to 85% of the highest rate, not 90%.** Proofs are full and workers busy, but they lose 1.4 cores to the
generators and 1.4 to the nodes' refusals. Refusing at the gateway would save part of the second, at the price of the duplicate check.

## A prover that is ten times slower

`FAULT_TARGET=prover-1 FAULT_SIGNAL=SLOW FAULT_SECONDS=6 scripts/benchmark`, with one of four provers slow for 6 of 8 measured seconds:

| Final p99, ms | No fault | Slow prover |
| --- | --- | --- |
| 8 shards, 7,500/s, one proof per block | 548, 611, 596 | 591, 600, 603 (maximum 835) |
| 64 shards, 60,000/s | 1,196 | 1,319 |

A duplicate still starts from zero. Resuming needs an input without the prover's key, which is a new proof format.
