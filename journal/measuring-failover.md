# Measuring failover

## Problem

The earlier failover figures were single faults, read off by the time at which receipts arrived. The goals are for the worst of at least five
faults, in 12 rows, at three proof times and for two kinds of client. That is about 250 faults, so each run had to hold dozens.

## Method

docs/guarantees.md describes the cluster. Every machine followed one fixed schedule: a warm-up of 10 s, 10 to 45 s without a fault, and then a fault
every 4 to 14 s (24 s at 400 million accounts) on rotating victims, undone after 2 to 8 s. Both releases had exactly 200,000 iterations per 0.2 s, and each its
own SDK. `pollard bench` checked the answers, and a hook in it kept the latencies of each scheduled second; their maximum agrees with `worst_window_p99_ms`.
The JSON client was a bare HTTP/2 client that resends after any failure. The measured commit is 8ccbb1c, on five clusters side by side.

A second belongs to a fault if it starts between one fault-free p99 before the fault and one before its undo; the later ones belong to the return. With 3 s
proofs the two overlap, so the table has the larger. On those five clusters, network faults took effect up to 2.6 s after their planned time. That shortens
the 3 s of the slow rows, and can count a fault as its return, so the cut rows also take the larger for the SDK. With 1 and 3 s proofs, silence was a pause only.

## Wrong measurements on the way

| Symptom | Cause | Fix |
| --- | --- | --- |
| JSON p99 of 19 s, and a disturbed SDK | HAProxy opened a TLS connection for each call while ALPN was undecided, and its checks then timed out | `proto h2`, and an unchecked backend for when no node is ready |
| Killing the ordering leader paused finality for 2.7 s | The search for `is_leader 1` matched the metric's help text, so all five were killed | Anchor the search |
| Kills cost 870 ms on 73e1cfb instead of 540 | At 9 s apart, one node got its shards back as the next was killed | 13 s apart |
| JSON calls waited out every pause | HAProxy 2.6 does not inherit `check-proto`. The old listener had tolerated that; now no check passed, and the fallback backend hid it | Set it on each server. The scenario now reads the checks' results |
| JSON paid up to 2.8 s when a zone returned | First blamed on `/readyz`; see below | `rise 60`, about 3 s: at most 30 ms in 12 returns |

The JSON column's returns, except for drains and moves, come from the run with that last fix. The other runs below predate it.

## What the first pass found

Commit 07e2346 had all the mechanisms and passed the scenarios that were run on it. Faults in a row found four bugs, three of which needed an earlier fault:

| Row | First pass | Cause | After the fix |
| --- | --- | --- | --- |
| Zone cut | 2,979 | A stream that began while its node was slow stayed relayed, 50 s later, to a peer in the lost zone | 302, once 536 |
| Node paused | 953 | The SDK's probe timeout decayed only during probes, so one slow answer raised it for good | 68 |
| Second kill at 400 million accounts | 19,004 | A node that had just restarted claimed shards without their trees | 106 |
| Leader zone cut | 2,150 | A survivor refused 53,550 transfers for lack of CPU while it took over | No refusal, but 1,273 and 2,536 |

## The misses on 8ccbb1c, and their causes

| Miss | Then | Cause | Now |
| --- | --- | --- | --- |
| Fault-free p99 | 647–676 | [The floor of these hosts](choosing-provers-by-speed.md) is 603 ms. Alternating with 73e1cfb on one cluster gave 699, 676, 704 and 666 ms | 630, 659, 663 on three clusters |
| Zone cut | 536 once | Probably a timeout that the previous partition had raised: see [losing the leader region](losing-the-leader-region.md) | 147–201 in 11 cuts |
| Drain | 71, pause 154 | [Tree builds on three cores](warm-successor.md), not the handover | At most 8, pause 61; but see below |
| Regions, no fault | 113; JSON 176 | Provers were ranked without their distance, and HAProxy sent calls to other regions | 60–62 with enough near provers |
| Leader zone | 2,536 | [Six causes](losing-the-leader-region.md) | 874–1,002; 648–701 with ample provers |
| JSON, silent node | 258; other region 1,121 | Checks every 100 ms, or 400 ms for regions. Now 60 ms, and distant nodes are backups | 66; 227 |
| JSON at a node's return | 2,800, hidden by `rise 60` | See below | 41, but 480 once |
| 3 s proofs | Up to 610 | Not the 84% load: it is the same at 54%. [Proof times differ by 2 s](choosing-provers-by-speed.md) between machines, and acceptance pauses for only 120 to 180 ms. With equal provers, a simulated zone cut costs 190 to 250 ms | Up to 734; 227–365 without a fault |

**The wrong guess about `/readyz`.** The node was blamed for passing it before its peer connections were back, and now waits for the shards' leaders. The calls still
waited up to 5 s, and all ended at one instant. HAProxy 2.6 does not inherit `tcp-ut` from `default-server` either, so it reused connections whose other end was in a retransmission
backoff. With only the API port blocked on one machine, JSON was 1.5 to 2.6 s behind the SDK in four returns of four, and within 20 ms with `tcp-ut` on each server.
The node's own change has no measured gain. The one return of +480 ms followed a cut of 2 s, and is not explained.

**Planned changes in the last run** cost up to 452 ms. From 4 s before the first drain, one node's machine stalled: an unrelated thread there overslept by 20 to 56 ms 60 times,
against 5 times on the other 26 machines together. The slowest shards were that node's, which was not the drained one. The move and the restarts were measured only in that period.

In these later runs each machine injected its own faults, with packet filters for the cuts, so they began within 20 ms. The benchmark checked a tenth of the accounts.
Go's HTTP/2 client resends a refused stream by itself, after 1 s the second time, which first made JSON look 600 ms worse in a zone cut.

| Run | Fault | SDK | JSON | Return: SDK | JSON | Longest pause |
| --- | --- | --- | --- | --- | --- | --- |
| 7365dea, p99 630 | zone-cut* | 194, 180, 157, 172, 147 | 194, 187, 141, 187, 162 | 31, -2, 35, 15, 4 | 30, 0, 41, 25, -1 | 277 |
| | node-kill | 22, 34, 22, 12, 13 | 42, 49, 18, 5, 12 | 10, 14, -5, -8, 3 | 12, 27, 41, 40, 38 | 169 |
| | node-pause | 135, 51, 42 | 44, 24, 38 | 7, 7, 18 | 8, 21, 22 | 197 |
| | node-cut | 65, 74 | 66, 60 | 14, 107 | 480, 80 | 211 |
| The same, one machine stalling | node-drain | 77, 258, 42 | 88, 143, 57 | 452, 250, 20 | 390, 163, 32 | 417 |
| | node-term | 47, 58 | 47, 38 | 100, 27 | 82, 67 | 131 |
| | node-move | 93 | 73 | 18 | 20 | 103 |
| After 5d803f3, p99 659 | node-drain | -10, -5, -4 | -10, -6, -2 | 8, -2, 1 | 7, 12, 1 | 61 |
| The same, 3 s proofs, p99 5,404 | node-kill | 183, 318, 424 | | 159, 235, 180 | | 142 |
| | zone-cut* | 410, 705, 287 | | 176, 367, 301 | | 177 |
| | prover-slow | 151, 734 | | 426, 408 | | |
| | node-term | 81, 305 | | 39, 353 | | 68 |
| fec9901, regions, p99 721 | leader zone* | 1002, 920, 874 | 984, 891, 895 | 265, 207, 189 | 287, 209, 190 | 683 |
| | b, which still had the ordering leader and some shards | 864 | 705 | 366 | 296 | 434 |
| | c | 120 | 127 | 43 | 22 | 25 |
| Before cb93449, regions with 120 prover cores, p99 740 | b, c | 235, 137 | 227, 137 | 248, 214 | 257, 210 | 85 |
| 7365dea, regions, 16 shards, p99 667 | leader zone* | 701, 648, 668 | 683, 649, 639 | 136, 183, 130 | 119, 134, 131 | 595 |
| | c | 16 | -17 | 83 | 76 | |

In the run of network faults on 8ccbb1c, provers finished 100,161 proofs for 99,782 blocks, against 49,310 for 49,306 without a fault. The surplus includes the work of provers that
were cut off, so it does not show that a leader change repeats none. Each mechanism's own gain is in its entry; these runs measure them together.

## Thirty minutes without a fault

The full cluster was too costly for that long. e1cbbc7 and 73e1cfb instead ran at once on the same seven machines, so that they met the same noise. Each had 6 shards,
3 nodes, 5 orderers on the nodes' machines, 12 prover workers and 5,625 transfers/s. The nodes were far less busy than at full size.

| Release | p50 | p99 | p99.9 | Worst second | Leader changes |
| --- | --- | --- | --- | --- | --- |
| e1cbbc7 | 473 | 665 | 715 | +99 | 0 |
| 73e1cfb | 481 | 690 | 749 | +119 | 0 |

## Every fault on 8ccbb1c and 73e1cfb

Excess in ms, for each fault in order. "Pauses" are the longest in one shard's acceptance and in finality, and the counts are the highest of one fault. "After 3 s" lists
the SDK; JSON; reads; and the victim's own JSON callers and reads. A star marks a victim that held the ordering leader. `leader-` is the ordering leader.

### 8ccbb1c: process faults

Fault-free p99 661, worst second +16; proofs 317 at p50 and 402 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| node-kill | 35, 142, 6, 27, 12 | 29, 32, 28, 32, 13 | 19, 20, 10, -1, 6 | 48, 29, 320, 27, 57 | 202, 29 | 69 | 1440, 0 | |
| node-pause | 19, 16, 68, 4, -12 | 21, 57, 40, 16, 106 | -7, -10, 2, -21, -12 | -6, -4, 5, -23, -7 | 201, 28 | 62 | 1442, 0 | |
| node-term | -9, -10, -3, 14, -5 | -4, -13, -7, 19, -19 | 4, -11, 3, 1, -2 | 159, 44, 136, 199, 160 | 70, 27 | 97 | 0, 0 | |
| node-drain | 49, 71, 4 | 32, 42, 10 | 68, 16, 2 | 52, 15, 3 | 154, 30 | 99 | 0, 0 | |
| prover-kill | -5, 2, -23, 4, 3 | -2, 6, -18, 14, 7 | -3, -9, -10, -3, -11 | -3, -14, -6, -3, -1 | 0, 31 | 47 | 0, 0 | |
| prover-pause | -2, 21, 5, 17, 63 | 8, 12, 8, 26, 49 | -10, -4, -5, -5, 12 | -1, 8, 9, 7, 11 | 44, 25 | 0 | 0, 0 | |
| prover-slow | 25, 18, 16, 16, 9 | 29, -3, 31, 32, 24 | -8, -5, 23, 0, -11 | -2, -11, 16, 0, -12 | 38, 23 | 0 | 0, 0 | |
| leader-kill | 0, 1, 8, -5, -9 | 1, -5, -4, 6, -9 | -2, -2, -7, -4, -17 | -6, 2, -3, 1, -5 | 38, 76 | 33 | 0, 0 | |
| leader-pause | 91, 104, 76, 93, 64 | 77, 75, 68, 94, 40 | -3, -9, -17, -9, 8 | -9, -3, -14, -4, 14 | 61, 189 | 47 | 0, 0 | |
| leader-term | -11, 3, -14, -4, -5 | -2, 9, -10, -3, -11 | 5, -8, -3, -6, -15 | 20, -7, -1, -6, -15 | 48, 35 | 52 | 0, 0 | |
| node-move | 56 | 47 | 95 | 50 | 95, 37 | 112 | 0, 0 | |

### 8ccbb1c: network and disk faults

Fault-free p99 659, worst second +101; proofs 310 at p50 and 394 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| zone-cut | 160, 186, 302, 243, 238 | 193, 186, 293, 244, 254 | 75, 15, 15, 75, -9 | 425, 22, 2395, 2824, 354 | 425, 228 | 118 | 3065, 0 | |
| orderer-delay | -13, -1, 14, 11 | -1, 10, 10, 4 | -18, -9, 0, -7 | -13, -7, -1, -4 | 52, 23 | 48 | 0, 0 | -21, -9, -10, -9; -17, -11, -1, -4; -26, -22, -41, -42 |
| orderer-delay* | 78, 80, 439, 104, 94, 492, 272, 99, 73 | 62, 81, 507, 104, 91, 524, 271, 91, 65 | -15, -15, -15, -19, -19, -15, 2, -13, -4 | -4, -3, -3, -11, -15, -11, 4, -16, 0 | 545, 393 | 47 | 0, 0 | -16, -15, -22, -19, -19, -15, 2, -15, -4; -10, -3, -11, -11, -15, -13, 4, -16, 0; -36, -39, -18, -35, -37, -28, -30, -34, -34 |
| node-cut | 46, 163, 94 | 105, 156, 146 | 10, 21, 6 | 21, 16, 1613 | 293, 26 | 73 | 1337, 0 | |
| node-power | 74, 184 | 167, 188 | -6, 147 | 152, 1462 | 429, 26 | 89 | 1773, 0 | |
| node-delay | 885, 149, 318, 93, 125 | 715, 167, 178, 138, 129 | 7, 5, -2, 6, -9 | 12, 16, 0, 7, -3 | 696, 32 | 58 | 1518, 0 | 3, 26, 44, 15, -16; 16, 19, 36, 11, -12; 26, 31, 19, 8, -13; 413, 485, 452, 461, 397; 432, 393, 435, 502, 385 |
| node-disk | 891, 541, 454, 951, 510 | 732, 497, 525, 861, 462 | -10, 8, -6, 20, 24 | -2, 2, -9, 30, 28 | 170, 30 | 65 | 0, 0 | 12, 5, 2, 38, 7; 24, 5, 0, 30, 1; 31, 14, 25, 21, 15; -9, 24, -26, 16, -23; 60, -16, 83, 1, -1 |

### 8ccbb1c: the final HAProxy configuration

Fault-free p99 647, worst second +17; proofs 313 at p50 and 396 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| zone-cut | 147, 536, 289, 176, 237 | 187, 567, 353, 272, 274 | 29, 11, 26, 6, 9 | 16, 15, 30, 12, 5 | 641, 217 | 77 | 2697, 0 | |
| node-cut | 49, 48, 68 | 258, 220, 111 | 8, 8, 2 | 14, 13, 6 | 207, 23 | 84 | 1620, 0 | |
| node-kill | 84, 34 | 36, 21 | -4, 8 | 0, 10 | 191, 27 | 80 | 1600, 0 | |
| node-term | 8, 9 | 6, 23 | 13, 10 | 15, 12 | 63, 25 | 92 | 0, 0 | |

### 8ccbb1c: regions

Fault-free p99 772, worst second +35; proofs 321 at p50 and 441 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| region-cut | 130, 10, 4 | 890, 773, 914 | 168, 101, 264 | 2625, 558, 782 | 109, 33 | 86 | 0, 0 | |
| region-cut* | 1049, 397, 2536 | 1331, 1121, 2253 | 1273, 179, 1779 | 1514, 823, 1676 | 1130, 687 | 369 | 8099, 0 | |

### 8ccbb1c: 400 million accounts

Fault-free p99 654, worst second +8; proofs 322 at p50 and 405 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| node-kill | 37, 106, 104, 58, 48 | 62, 126, 70, 100, 83 | 43, 53, 58, 72, 104 | 148, 99, 146, 74, 145 | 281, 35 | 181 | 1523, 0 | |

### 8ccbb1c: 1 s proofs

Fault-free p99 2108, worst second +67; proofs 1517 at p50 and 1867 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| zone-cut | 232, 145, 333, 221, 227 | 261, 155, 357, 261, 240 | 132, 118, 13, 40, 60 | 2437, 158, 2372, 58, 2538 | 415, 401 | 63 | 968, 0 | |
| node-kill | -37, -33, -2, 1, -13 | -19, 35, -17, 31, 19 | 72, 13, 50, 38, 45 | 82, 83, 52, 52, 51 | 125, 190 | 63 | 348, 0 | |
| node-pause | -48, -7, -73, 8, 51 | -83, -5, 4, 49, 69 | 28, -18, 22, -2, 33 | -1, -30, -9, 9, 20 | 246, 126 | 37 | 306, 0 | |
| node-term | -8, -34, -19, 8, -55 | 18, -39, -12, 19, 15 | 17, -36, 16, 15, -32 | 53, -34, 27, -3, -8 | 46, 182 | 35 | 0, 0 | |
| prover-kill | 57, -69 | 72, -60 | -21, -86 | -33, -94 | 42, 121 | 0 | 0, 0 | |
| prover-pause | 29, 50 | 22, 131 | -23, -30 | -8, -27 | 50, 129 | 0 | 0, 0 | |
| prover-slow | -83, -44 | -61, -37 | -67, -27 | -46, -42 | 0, 119 | 0 | 0, 0 | |

### 8ccbb1c: 3 s proofs

Fault-free p99 5652, worst second +119; proofs 4509 at p50 and 5447 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| zone-cut | 59, 144, 610, 287, -2 | 171, 204, 727, 388, -7 | 120, 458, 425, 72, 397 | 2871, 492, 2532, 134, 2300 | 412, 336 | 151 | 861, 0 | |
| node-kill | 8, 355, -66, 32, 137 | 72, 354, -71, 73, 177 | 136, 291, 8, 195, 51 | 168, 239, 47, 207, 62 | 200, 163 | 176 | 412, 0 | |
| node-pause | 224, 233, -88, 153, -16 | 258, 121, -62, 349, 10 | 140, 166, 191, 149, 143 | 221, 158, 270, 227, 129 | 286, 172 | 162 | 420, 0 | |
| node-term | 37, 190, 263, 135, 180 | 95, 187, 324, 107, 239 | 260, 200, 207, 426, 131 | 285, 253, 343, 369, 139 | 74, 208 | 182 | 0, 0 | |
| none | 149 | 71 | 159 | 161 | 39, 165 | 0 | 0, 0 | |
| prover-kill | 159, 99 | 239, 67 | 73, 26 | 125, 7 | 58, 171 | 0 | 0, 0 | |
| prover-pause | 215, 31 | 270, 45 | 114, -63 | 153, -25 | 37, 171 | 49 | 0, 0 | |
| prover-slow | 91, 470 | 78, 561 | 82, 30 | 73, -24 | 33, 174 | 0 | 0, 0 | |

### 73e1cfb

Fault-free p99 694, worst second +39; proofs 311 at p50 and 503 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| orderer-delay* | 365 | 379 | 294 | 298 | 47, 155 | 0 | 0, 0 | 356; 371; 293 |
| node-cut | 937, 710 | 989, 893 | 697, 568 | 689, 496 | 855, 37 | 1055 | 4218, 0 | |
| zone-cut | 931, 1338, 1586 | 963, 1290, 1604 | 375, 679, 320 | 2387, 2273, 2251 | 1401, 350 | 983 | 9848, 0 | |
| node-delay | 881, 1107 | 490, 528 | 553, 562 | 370, 373 | 906, 35 | 88 | 0, 0 | 810, 917; 389, 479; 198, 193; 625, 780; 768, 1139 |
| node-disk | 1462, 2400 | 3754, 4297 | 52, 77 | 49, 88 | 88, 39 | 939 | 6443, 0 | 39, 99; 3366, 2991; 2014, 2209; 3620, 3593; 4091, 3770 |
| node-kill | 524, 539 | 495, 531 | 574, 668 | 634, 697 | 424, 34 | 1051 | 4380, 0 | |
| node-pause | 831, 846 | 812, 795 | 298, 394 | 309, 335 | 705, 34 | 751 | 5642, 0 | |
| leader-kill | 35, 9 | 42, 40 | 24, 2 | 23, 9 | 0, 122 | 0 | 0, 0 | |
| leader-pause | 314, 245 | 292, 283 | 45, 11 | 112, 23 | 60, 369 | 0 | 0, 0 | |
| leader-term | 38, 17 | 87, 31 | 14, 15 | 41, 10 | 0, 104 | 0 | 0, 0 | |

### 73e1cfb: faults only 5 to 9 s apart

Fault-free p99 695, worst second +51; proofs 323 at p50 and 476 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| node-term | 322, 665, 565 | 297, 652, 579 | -8, 261, 15 | 2, 237, 16 | 1061, 28 | 922 | 0, 0 | |
| node-drain | 516, 284 | 541, 314 | 261, 264 | 183, 246 | 903, 28 | 635 | 0, 0 | |
| prover-kill | 143, 70, 135 | 86, 42, 131 | -1, 27, 21 | -12, 22, 15 | 0, 30 | 0 | 0, 0 | |
| prover-pause | 157, 114, 150 | 93, 239, 92 | 7, 29, -4 | -2, 24, -9 | 0, 31 | 0 | 0, 0 | |
| prover-slow | 61, 135, 65 | 38, 181, 55 | 28, 6, 39 | 32, -1, 42 | 0, 28 | 0 | 0, 0 | |
| node-move | 322 | 342 | 484 | 470 | 643, 46 | 865 | 0, 0 | |

### 73e1cfb: regions

Fault-free p99 838, worst second +43; proofs 311 at p50 and 472 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| region-cut | 1321, 1183 | 1347, 1754 | 693, 615 | 7039, 9177 | 1087, 36 | 1027 | 8939, 0 | |
| region-cut* | 1995 | 1999 | 479 | 7890 | 1827, 808 | 889 | 9774, 0 | |

### 73e1cfb: 400 million accounts, where only the first fault is free of overlap

Fault-free p99 694, worst second +16; proofs 325 at p50 and 480 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| node-kill | 2636, 5710, 12485 | 2742, 5764, 11946 | 24, 19788, 7295 | 38, 21338, 7132 | 6735, 43 | 19503 | 10399, 0 | |

### 73e1cfb: 1 s proofs, on 144 prover cores

Fault-free p99 2567, worst second +577; proofs 1479 at p50 and 2363 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| prover-kill | 473 | 205 | 39 | 88 | 0, 117 | 0 | 0, 0 | |
| prover-pause | 270 | 351 | 30 | 81 | 0, 111 | 0 | 0, 0 | |
| prover-slow | 495 | 519 | 89 | 81 | 0, 196 | 0 | 0, 0 | |
| node-kill | 907, 1383 | 953, 1500 | 1993, 2554 | 1921, 2661 | 599, 173 | 2744 | 4705, 0 | |
| node-pause | 1939 | 1921 | 671 | 595 | 825, 133 | 2215 | 3490, 0 | |
| node-term | 1362 | 1344 | 2133 | 2092 | 2215, 160 | 2487 | 0, 0 | |

### 73e1cfb: 3 s proofs, on 416 prover cores

Fault-free p99 7305, worst second +659; proofs 4513 at p50 and 6852 at p99.

| Fault | SDK | JSON | Return: SDK | JSON | Pauses | Pause at return | Dropped, refused | After 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| prover-kill | 2213 | 2162 | 1444 | 1186 | 36, 194 | 0 | 0, 0 | |
| prover-pause | 2934 | 2897 | 2424 | 2412 | 0, 257 | 0 | 0, 0 | |
| node-kill | 3725 | 3834 | 4781 | 4785 | 893, 198 | 7202 | 13255, 0 | |
| node-pause | 3728 | 3813 | 5146 | 5239 | 886, 315 | 6095 | 13611, 0 | |
| node-term | 4041 | 4142 | 2560 | 2517 | 6448, 255 | 7656 | 0, 0 | |
