# What the fixes of cluster version 6 cost at the peak

**Question.** Confirmed pending receipts, confirmed views and the order of credits each add messages or waits. Do they slow single payments at the peak?

**Method.** a0d667e3 and 1871e493 in turn, on an otherwise idle virtual machine of 32 cores: 60,000 single JSON payments and 120,000 reads a second for 30 s, 40 million accounts, 8 shards, 30% across shards, 0.2 s proofs.
The host withheld CPU time in five of the six runs, and that decides the latency.

| Commit | Seconds that the cores waited for the host | Final p99, ms | Node cores | Failed reads |
| --- | --- | --- | --- | --- |
| a0d667e3 | 230 | 1,325 | 5.93 | 29,819 |
| 1871e493 | 207 | 1,415 | 6.14 | 98,864 |
| a0d667e3 | 150 | 973 | 6.10 | 0 |
| 1871e493 | 144 | 878 | 5.80 | 0 |
| a0d667e3 | 131 | 739 | 5.65 | 0 |
| 1871e493 | 16 | 585 | 4.76 | 0 |

No run refused a payment or gave a wrong answer. The runs show no difference, and could not show one below about 20%. The last run is no gain: its host was quiet.

**Costs that this load does not meet,** each from single runs on a busy machine:

| Path | Before | After |
| --- | --- | --- |
| A pending receipt on a busy stream, p50 | 2 ms | 18 ms, and [later 5 to 7](ended-id-reported-pending.md) |
| A pending receipt of a payment to an account with an incoming limit, p50 | 2.2 ms | 4.1 ms |
| 1,100 transfers that alternate 20 payments and one group of their payer | 1.2 s | [34 s](groups-expire-behind-their-batch.md) |

The first form of the epoch probes cost 36% more CPU time on streams, until a busy stream sent only one in each tick.
