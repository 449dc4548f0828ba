# Where the time goes at the brief's size

**Question.** One machine carries the peak only on 8 shards, since 64 need over 100 prover cores. What gives way first on 64 shards with a wallet's traffic, when machines are uneven or fail? Only separate machines can answer that.

## The start: release 5

Virtual machines with a round trip of 2 ms: 3 nodes of 8 cores, 5 orderers of 2, 24 provers of 8 and 4 generators of 8. The ledger had 64 shards, 40 million accounts, TLS, fsync and a history location in SeaweedFS.
The load was 60,000 single JSON payments and 120,000 reads a second, 30% across shards, with skewed payees. Each row is one run by an independent test, and the hosts withheld CPU time unevenly.

| Run | Final p50; p99, ms | Failed reads | Balance p99, ms |
| --- | --- | --- | --- |
| 0.2 s proofs | 565; 844 | 1.5% | 181 |
| The same with four faults, one of them a starved node | 600; 5,911 | 3, after resends | 13,722 |
| 3 s proofs, with too few provers and one slow node | 6,668; 9,937 | 24% | 463 |
| The same with three faults | 9,183; 28,197 | 1.9 million, after resends | 27,001 |
| All nodes and orderers without power, for a pause of 11.6 s | 727; 15,491 | 221,211, after resends | 16,843 |

**The limit** at 0.2 s is the wait for the block, one proof, five round trips and two fsyncs. With these cores' proofs of 372 ms, and 462 at p99, that is about 510 ms typical and 720 at p99. A balance needs two round trips, or 4 ms.

| Phase, ms: typical; p99 | 0.2 s proofs | 3 s proofs |
| --- | --- | --- |
| The block is open | 242; 268 | 232; 276 |
| A majority has the body, beside the proof | 10; 64 | 12; 6,309 |
| Waiting for a prover | 14; 110 | 1,662; 4,012 |
| The proof | 376; 521 | Beyond the histogram |
| Ordering | 25; 121 | 47; 2,048 |
| A balance read, inside the node | 15; 125 | 26; 343 |

| Machines | Computing | Kernel | Tunnels and other | Disk wait | Withheld | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Nodes at 0.2 s | 26% | 6% | 19% | 5% | 11% | 31% |
| Orderers | 12% | 6% | 15% | 4% | 23% | 40% |
| Provers | 50% | 1% | 3% | 0% | 7% | 39% |
| Nodes at 3 s | 32% | 6% | 14% | 5% | 20% | 21% |
| Provers | 93% | 1% | 1% | 0% | 4% | 1% |

**Why the last were last.** At 0.2 s the last node was the one from which its host withheld most. At 3 s the provers were short, and two nodes did the work of three.
The machines mostly waited: reads were refused beside idle cores, shards moved to the starved node, and 850 epochs began in 15 minutes. So the work is on coordination first, and on cost second.

## Questions for the next runs

1. With a generator that keeps its schedule: which causes fail the reads, and what do the nodes' profiles show on 64 shards behind tunnels?
2. After the changes: does a starved node lose its shards once, do leaders stay put on uneven hosts, do reads succeed on two nodes, and how long does the end of an outage take?
3. With 1,024 prover cores, what is the p99 at 1 s and 3 s proofs, through the brief's three failures?

## The first answer: the generator

The same machines ran the build before any change, with the first fix of the generator. Without a fault, every failed read was a refusal for lack of CPU time, on nodes that were 37% idle. No shard left a starved node.
`test/plainclient` saw far lower latencies than the generators, which [were still the limit](generator-falls-behind.md).

## After the changes

Each figure is one run. The two builds of the last two columns ran in turn on one cluster, with the same generator. The middle column is an earlier state of the changes on other hosts, whose proofs took 387 ms at p99 instead of 471.

| | Midway | After | Release 5 |
| --- | --- | --- | --- |
| Quiet: final p50; p99, ms | 479; 646 | 532; 726 | Lost, by a mistake of the script; 720 in other runs' quiet seconds |
| Quiet: balance p99; failed reads | 40; 0 | 47; 0 | |
| One node beside 32 busy loops for 16 s: worst second, ms | 844 | 1,018 | 2,187 |
| The worst from 3 s on, above quiet | +205 | +15 | +1,450 |
| Balance p99; epochs | 205; 42 | 41; 42 | 3,033; 70 |
| Ordering leader killed, then a node paused, stopped and killed: worst second | 806 | 958 | 1,412 |
| Balance p99 | 56 | 81 | 3,471 |
| Outage: from the first receipt to a normal p99, s | 17 | 12 | 12 |
| Four times the peak with resends: final a second; p99, s | | 202,582; 4.8 | 198,801; 4.9 |
| Payments without an outcome; refusal p99, s; leader changes | | 267,259; 1.4; 0 | 407,986; 2.0; 66 |

42 epochs are the least: 21 shards leave once and return once. No accepted transfer was dropped, and no log has a panic.

**The outage did not improve at this size.** All of its gain from 25 s came from the generator. Nor did the throughput under overload. On one machine, where the generators take 15 of the 20 cores that they share with the provers,
that overload gave 27,000 to 43,000 a second against release 5's 17,000 to 74,000, and a slower recovery. [The other client's](payments-beside-a-flood-of-resends.md) 240,000 was not confirmed by `pollard bench`.

| Quiet phase, ms | p50 | p90 | p99 | p99 of the last node |
| --- | --- | --- | --- | --- |
| The block is open | 237 | 248 | 271 | 273 |
| A majority has the body, beside the proof | 6 | 10 | 15 | 17 |
| Waiting for a prover, of which for a worker | 11; 3 | 23; 6 | 45; 11 | 50; 12 |
| The proof | 367 | 436 | 487 | 488 |
| Ordering | 15 | 22 | 30 | 31 |
| A balance read, inside the node | 10 | 16 | 25 | 35 |

| Machines | Computing | Kernel | Tunnels and other | Disk wait | Withheld | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Nodes | 25% | 7% | 15% | 1% | 3% | 45% |
| Orderers | 12% | 5% | 16% | 5% | 6% | 57% |
| Provers | 49% | 1% | 2% | 0% | 1% | 48% |

The quiet p99 of 726 ms is at the limit of about 720. The last node was the busiest, since it leads the shard of the busiest payee. A balance takes 17 ms at the caller against a floor of 4, mostly in [batching that saves CPU time](reads-beside-slow-orderers.md).

## Slow proofs, on 1,024 prover cores

Each run has a prover machine that runs for a tenth of the time, the kill of the ordering leader, and a node that is down for 6 s.

| `--proof-time` | Proof p50; p99, s | Final p50; p99, s | Refused payments | Refused attempts of reads | Withheld from the worst node |
| --- | --- | --- | --- | --- | --- |
| 1 s | 1.79; 2.28 | 2.02; 2.52 | 0 | 0 | 4 to 16% |
| 1.8 s | 3.38; 3.99 | 3.72; 4.35 | 0 | 112,025 | 2 to 9% |
| 3 s | 5.81; 6.89 | 6.40; 8.65 | 2,405 | 3.5 million | 3 to 22% |
| 1 s | 1.76; 2.21 | 2.80; 6.34 | 0 | 9.0 million | 46 to 55% |
| 1.8 s | 3.39; 4.10 | 3.87; 13.9 | 163,405 | 2.5 million | 7 to 59% |
| 3 s | 5.73; 6.78 | 6.45; 21.1 | 420,352 | 3.8 million | 14 to 29% |

The last three ran first. I then replaced the machine of that node, and ran the first three. In the first row, the proof time was still 0.2 s for 4 of the 44 measured seconds. With enough provers and steady hosts, the p99 is 0.5 and 0.7 s above the block and the median proof. `historycheck` passed beside the second row.

**What stands in the way** is a second fault. In the last two rows the p99 held until a node was killed, and then one of the two survivors was 9 to 23% idle on a host that withheld its time. In the fourth, that node had given up its shards before the run.
Reads were refused while the other node was still a fifth to a half idle, since `bench` resends a refused read to the same node. For 7 s, `status` also listed shards that had returned to the restarted node and did not yet execute. That was not traced.

## Three alarms that were the harness

| Alarm | Cause | Control |
| --- | --- | --- |
| `historycheck` found 17 violations, and `bench` one wrong answer | A later run of `bench` paid from the checker's new accounts. The checker's output names those payments, and the one of 33 explains the balances that it printed | It passes without that overlap |
| `plainclient` found one wrong balance | Its first account had just funded the checker, with exactly the missing 6,400 | None is wrong with another account |
| `bench` found 25,178 wrong balances under overload | It read its opening balances about a second after the previous run's last payments were sent, with proofs of 1.8 s | The same overload on a new ledger has none among 769,987 |

## One machine, against release 5

Three alternating runs each on 32 cores, with this release's generator on both sides except in the first row. In parentheses the host withheld much CPU time.

| ms, unless stated | Release 5 | After |
| --- | --- | --- |
| Quiet p99 | 618, 631 (780) | 622, 626 (1,327) |
| Starved node: worst second | 5,284, 4,137, 4,004 | 1,023, 1,199, 1,417 |
| Its rise from 3 s on | Over 3,000 | 116, 90, 240 |
| Its failed reads | 649,000 to 699,000 | 0 |
| Random stalls: leader changes | 17, 14, 17 | 0 |
| Their p99, which is **the cost** of waiting for a stalled leader | 795, 763, 754 | 993, 959, 945 |
| Outage: seconds to normal | 12, 11, 11 | 10, 11, 13 |
| Its refused payments | 94,000 to 143,000 | 51,000 to 56,000 |
| Four times the peak over HTTP/1.1: final a second | 31 to 36 | 40 to 51 |

**The quiet figures are unchanged.** Three more alternating runs of 12 s on 8 shards, with the final code and each side's own generator, refused nothing and failed no read:

| Final p99, ms; the nodes' cores | Release 5 | After |
| --- | --- | --- |
| The peak in single JSON calls | 605, 602, 588; 4.9 to 5.3 | 612, 602, 597; 4.8 to 5.1 |
| An eighth of the national peak, in one step | 626, 624, 639; 4.9 | 612, 634, 618; 4.5 to 5.0 |
| 250,000 a second in streams | 597, 577, 565; 4.3 to 5.0 | 581, 606, 558; 4.4 to 4.9 |
