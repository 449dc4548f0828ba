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
