# Release 5 against its goals

The machine and the ledger are those of [the manual](../docs/performance.md). Release 4 is 34da23f. No run had a wrong answer.
"Withheld" is the CPU time that the host kept from the 32 virtual cores. A run is *quiet* if that was under 1%. Figures in parentheses are of contended runs.

## Single calls

| Goal | Measured | Verdict, and the entry with the cause |
| --- | --- | --- |
| 60,000 JSON payments and 120,000 reads a second: all final, p99 650 ms | All; 598, 599, 609 ms | Met |
| Read p99 20 ms | Balances 20, 20, 21 ms; receipts 17 | Missed by 1 ms in one run: [no margin](where-the-time-goes.md#after-the-new-path-of-a-small-call) |
| 10 cores, also with 6,000 statement pages | 5.9 to 6.1; with pages 9.4, 8.8 (8.7), at a balance p99 of 27 and 30 ms | Met |
| A call above the fixed cost: 30 µs over HTTP/2, 50 over HTTP/1.1 with 20,000 connections | gRPC with TLS 37 to 38 µs, fixed cost included | Not measured again. Earlier [24 to 26](call-pipeline.md#measurements), and [38, and 43 on 12,000 connections](call-server.md#each-changes-gain) |
| 20,000 pages of 100 entries a second, at 0.4 ms | Earlier 0.55 ms | Rate unmeasured, [cost missed](other-calls.md#not-done) |
| Twice and four times the peak: 60,000 stay final, reads are shed first | All, all, 190,000 and 64,000 | Met as a mean, in one run each. [Another client had less](resends-under-overload.md#refusing-payments-that-have-timed-out) |
| Refusals within 50 ms; flat memory; normal after 2 s | p99 396 to 799 ms, and 22 s with late generators; 5.9 to 8.1 GiB at four times; 2, 2, 3 and over 8 s | [Missed](resends-under-overload.md#refusing-payments-that-have-timed-out), except the recovery at twice the peak |
| A killed or paused node adds 150 or 250 ms | About 60 and 130 ms | Met in the one quiet run of each. [Three earlier kills](returning-nodes.md#a-killed-node) agree |
| `pollard bench` takes 25 µs a call | 17 to 19 µs; 27 to 28 on 192 connections | Met with the default connections, [missed with 192](load-generator.md#single-calls) |
| Batches are no worse | 576, 579, 594 ms against 622, 611, 618; equal on 64 shards | Met |

## The national peak

| Goal | Measured | Verdict, and the entry with the cause |
| --- | --- | --- |
| One eighth from a standing start: no refusal, p99 750 ms | None; 611, 636, 635 ms | Met |
| Its read p99 25 ms, and 6 cores | Balances 26, 25, 26 ms; 5.70, 5.93, 6.03 cores | Missed by 1 ms in two runs and 0.03 cores in one: [cost](cost-of-a-transfer.md#one-eighth-of-the-national-peak) |
| A streamed transfer at 400,000/s: 6 µs | 16 µs in the nodes, over 5 minutes | [Missed](where-the-time-goes.md#after-the-new-path-of-a-small-call) |
| 8 µs at 96% across shards; 12 for a split, hold, capture or refund | Earlier 5.8 to 7.9 at 87.5%, and 12 to 24, with sleeping provers | Not measured again. The second was [missed](cost-of-a-transfer.md#a-second-pass) |
| 80 bytes for a dormant account | 95 to 104 with the processes' fixed memory; earlier 85 as a slope | [Missed](shared-accounts.md#measurements) |
| 450,000/s for 5 minutes without a refusal | 414,658/s final, 7.9% refused | Missed: [the provers](prover-throughput.md). The highest rate that lasts is unmeasured |
| Three copies within 60 s, with p99 at most 10% higher | 99 s on a starved node | [Missed](national-peak.md#the-emptied-node-on-a-smaller-cluster). A healthy node is unmeasured |
| A restarted node serves within 10 s | Earlier [3.3 to 4.6 s](state-first-copies.md#measurements) | Not measured again |
| A dormant account's statement does not slow down | Earlier [74 µs with 400 tables](dormant-statements.md) | Not measured again |
| 30 minutes with flat memory, disk and p99 | Earlier [flat on a small cluster](block-log-and-snapshots.md#measured-background-work-and-long-runs) | Not measured again |
| The whole target: all final, none refused, p99 900 ms, reads 100 ms | All final; 131,337 refusals; 1,289 and 2,152 ms; 501 and 626 ms | [Missed](national-peak.md), except that all became final |
| Its worst second: 1.2 s for a machine, 2 s for a region | 1.2 to 1.8 s; 2.8 and 3.5 s | [Missed](national-peak.md) |

## A regulated wallet's rules

| Goal | Measured | Verdict |
| --- | --- | --- |
| A plain transfer within 3% in `BenchmarkBlock` | 5,521, 7,265, 7,046 ns against release 4's 8,143, 8,023, 8,227 | Met against release 4, with all tuning. [Each change against its parent](limit-profiles.md#cost) |
| Full profiles cost at most 1.5 times as much | 10,839, 10,534, 11,283 ns: 1.96, 1.45, 1.60 times. Dormant before: 1.82, 1.35, 1.40 | [Missed](limit-profiles.md#cost) in two runs of three |
| A dormant account with a code takes no more memory | The nodes have 3,973 MiB with a code and 3,975 without | Met, in one pair |
| A profile of 40 million accounts changes within 2 s | 0.63 to 1.03 s, nine times, without load | Met on 8 shards |
| `GetTotals` within 2 s beside the peak | 0.66 to 1.48 s eight times, and 3.94 s once | Met, except once on the most contended host |

The times are the sum of the five phases, over 600 blocks of weight 1,500 with 625,000 accounts for each shard.

## The runs

**Against release 4,** alternately, on 4bda1537. Each had 12 s of load without TLS on the API, and its own generator. A latency is the highest of the generators'. All were quiet.
The eighth has 125 million accounts, 96% across shards, 125,000 payments and 250,000 reads a second, of which a tenth are single JSON calls and the rest gRPC calls of 50.

| Release 4 | Final a second | Final p99, s | Refused | Cores |
| --- | --- | --- | --- | --- |
| Single calls | 4,899; 2,391; 4,534 | 68; 46; 43 | 25,788; 4,797; 17,427 | 10.3; 14.9; 14.1 |
| The eighth | 59,965; 52,306; 74,837 | 15; 12; 14 | 2,844; 19,514; 8,220 | 16.1; 17.3; 15.7 |
| 250,000 in batches | All | 0.62; 0.61; 0.62 | 0 | 6.0; 5.9; 5.8, against 5.1; 5.3; 5.5 |

**The scenarios** ran on e0042a3a, in three rounds. The host became contended in the second and for half of the third. Node faults had `DURATION=26` and two faults, and the others 10 s.

| Run, in order | Withheld, s | Final p99, ms | Worst second | Proof p99 | Failed reads |
| --- | --- | --- | --- | --- | --- |
| A node is killed | 0; 100; 291 | 605; 1,497; 2,142 | 678; 1,850; 2,628 | 367; 836; 925 | 0; 203,051; 1,550,398 |
| A node is paused | 0; 366; 276 | 587; 3,498; 1,386 | 746; 4,268; 1,608 | 344; 1,026; 859 | 0; 2,058,077; 736,078 |
| The ordering leader is killed | 0; 141; 102 | 576; 2,035; 1,243 | 586; 2,529; 1,362 | 332; 886; 824 | 0; 445,104; 85,941 |
| It is paused | 0; 121; 3 | 600; 1,509; 497 | 669; 1,936; 540 | 352; 881; 249 | 0; 351,216; 0 |
| gRPC | 1; 152; 0 | 602; 2,380; 589 | 626; 3,064; 603 | 374; 891; 346 | 0; 389,978; 0 |
| Statements | 0; 281; 1 | 626; 8,155; 643 | 649; 8,987; 713 | 384; 1,392; 401 | 0; 1,297,149; 0 |
| The mix | 0; 176; 0 | 600; 3,119; 583 | 609; 3,430; 605 | 358; 1,093; 341 | 0; 857,097; 0 |
| 64 shards at 60,000/s | 0; 0; 160 | 1,192; 1,148; 2,603 | 1,222; 1,177; 3,008 | 501; 492; 949 | |
| The same on release 4 | 1; 1; 217 | 1,204; 1,147; 3,264 | 1,237; 1,200; 3,568 | 512; 490; 1,306 | |

Only the contended run with statements refused payments, 2,787. A page's p99 was 53, 2,193 and 102 ms. The contended runs on 64 shards each changed 42 leaders, and dropped 9,124 and, on release 4, 3,292 accepted transfers.

- **Overload,** one quiet run each. At twice the peak 189,531 reads were shed without resends. At four times a proof took 0.8 to 0.9 s at p99, and 6 and 8 shard leaders changed.
- **The highest rate.** For 15 s, 400,000/s and 450,000/s had no refusal on a quiet host, and 350,000/s had 27% with 227 s withheld. The run of 5 minutes was quiet, and had proofs of 480 ms at the median.
- **Proofs of 1 s and 3 s.** One quiet run each on e0042a3a. Three earlier ones on e2740b02 had 40, 140 and 190 s, and 66, 224 and 404 s withheld. The last two with 3 s proofs refused 42% and 24%.
- **The commands,** on 62e105ea and e2740b02, had 862, 260 and 523 s withheld. The peak beside `totals` had full profiles and a p99 of 23.4, 1.2 and 5.0 s, and the first run refused 14%. That run timed out in `watch`, which we had asked for more events than there were.
  Its leftover directory spoiled one more attempt. So `watch`, `backup` and `restore` have two runs, and no command has a quiet one. `audit` and `backup` took much longer than [the earlier 12 s and 2 s](earlier-figures.md#cost), which had other hosts and histories. We did not find out why.

## Further runs, on 24de0e9c

**Full profiles,** six pairs of a plain and a limited run in direct succession: 1.31, 1.35, **1.62**, 1.42, 1.43 and 1.40 times. With the three above, the median of nine is 1.43, and three exceed 1.5.

**A killed node,** alternately with 563c26b6, which precedes [the early seal](returning-nodes.md#a-killed-node). No payment was refused.

| | Withheld, s | Final p99, ms | Worst second | Proof p99 | Failed reads |
| --- | --- | --- | --- | --- | --- |
| Before | 104; 8; 29 | 898; 711; 763 | 1,041; 851; 910 | 581; 464; 517 | 113,195; 0; 0 |
| Now | 33; 6; 2 | 753; 663; 642 | 844; 772; 783 | 490; 426; 406 | 6,235; 0; 0 |

**The commands,** alternately with release 4, on 10 million imported accounts and about a million transfers. The host withheld 199 to 579 s in each run.

| Seconds | Release 4 | Release 5 |
| --- | --- | --- |
| `audit` | 9.2; 4.9; 6.1 | **13.2; 6.7; 10.6** |
| `backup` | 7.5; 5.9; 6.3 | 9.5; 5.6; 7.3 |
| `export` | 5.0; 4.7; 4.7 | 4.6; 2.8; 4.4 |

So the slow `backup` above probably came from the imported accounts and the host, since release 4 is as slow on such a ledger. `audit` took 1.4 to 1.7 times as long in every pair, which looks like a regression. It was not profiled.

## Size

| | Release 4 | Release 5 |
| --- | --- | --- |
| Words in the README and docs/ | 43,873 | 25,084 |
| Words in the changelog | 5,234 | 2,443 |
| Lines of Go in internal/, cmd/ and client/, without tests and generated code | 77,265 | 117,971 |
