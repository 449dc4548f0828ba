# Three regions, with callers in each

## Problem

Earlier measurements had all callers beside all leaders. The national target has callers in three regions, 30 (a to b), 60 (a to c) and 70 ms (b to c) apart, and wants a
read p99 of 100 ms in each. The first run with callers everywhere had a balance p99 of 162 to 208 ms.

## Rigs

| Rig | What it shows | What it cannot |
| --- | --- | --- |
| `BenchmarkRegions` in test/faults: namespaces, and TUN devices that delay IP packets | The SDK, and real TCP | Load. All figures are from 4 cores of a shared host, with **sleeping provers**, one run each unless stated |
| `test/simulation/regions_test.go`, and the orderers' scenario `regions` | The protocol's waits, with bounds | TCP and CPU |
| `BenchmarkRegions` in the dispatcher: 24 nodes and 27 provers in simulated time | The assignment of jobs | Its hosts' speeds are a guess, fitted to one real run |
| Two runs of the whole target on separate machines, whose hosts stole 10 to 45% | Three of the causes below | The fixes came after them |

The fault tests' TCP proxies were no use here: they acknowledge at once, and so hide every window.

## The floor

Orderers are in a, a, b, b and c. A commit takes 30 ms with the leader in a or b, and 60 in c.

| Round trips in ms, with the ordering leader in a | From a | From b | From c |
| --- | --- | --- | --- |
| A balance: to the nearest majority | 30 | 30 | 60 |
| The same with the leader in b; in c | 30; 60 | 30; 70 | 70; 60 |
| A payment whose shard is led in a, b, c | 30, 90, 150 | 60, 60, 160 | 90, 130, 90 |

With the leader in a, every nearest majority already includes it. A round without the leader would have to wait until the highest accepted index is committed, which takes longer.
A node streams from its own region's orderer, which learns of a commit half a round trip after the leader. Neither can be shortened without a lease.

## Reads

| Change, at 3,000 payments a second | Balance p50 from a, b, c | p99 | Receipt p99 |
| --- | --- | --- | --- |
| Before | 76, 76, 106 | 198, 208, 162 | 82, 93, 94 |
| The SDK reads through the nearest nodes instead of the shard's leader. The ordering leader happened to be in b | 48, 46, 97 | 85, 79, 168 | 29, 27, 31 |
| Up to 16 rounds in each round trip instead of 4, and the ordering leader in a | 44, 46, 77 | 69, 73, 111 | 26, 27, 29 |
| All changes, at 1,500 a second, where the 4 cores are less contended | 38, 38, 69 | 53, 59, 88 | 14, 16, 15 |

- Four rounds left within 8 ms, and the next reads then waited 52 ms for a free one. A plain limit of 32 failed an older test: a node without answers sent more requests. So further rounds start only while the oldest is on time.
- The SDK's merging of single reads had the same flaw, with two requests for each node. A read now waits at most 5 ms for one. Only a unit test covers that, since the generator does not merge.

## Where the leaders are

| p99 in ms, callers in a, b, c | Shard leaders spread | All in a |
| --- | --- | --- |
| Final | 618, 630, 600 | 547, 579, 608 |
| Worst second when a is cut off | 1,095 and 1,162 | 1,285 and 1,329, and the next second too |
| Leader changes for that cut and the return | 8 | 24 |
| Load on a region's nodes and provers | A third; half after a loss | All of it in a; half in each other after a loss |

Both exist, so nothing had to be built for the comparison. **Spread stays the default:** the worst region's p99 differs by 22 ms, and a leader zone needs twice the machines there. Leaders near their callers
(`--shards`) would reach the floor of 30, 60 and 90 ms, but only if accounts are assigned to shards by region. That was not measured.

The first ordering leader was in any region, and stayed. Now each orderer reports its shortest round trip to a majority plus that to the farthest: 90, 100 and 130 ms. Two mistakes came with it:

- **A minimum over all time trusts every sample.** An echo that a peer has held through an outage is short by the drift of their clocks, and the simulation made c seem central. Echoes held for over 100 ms no longer count.
- **The handover prolonged a failover.** On separate machines, c had the longest log after a's loss and was elected. 8 ms later it handed over to an orderer in b that was still catching up, and took no claim for about half a second.
  A guard against a lagging successor had been written earlier, and dropped because its test passed without it: a node's report of a newer position had kept that orderer from leading. Now an optional handover needs 5 s of
  leadership, a successor that is current, and the central region itself.

The return to a costs one pause of about 150 ms. Staying in b would cost the readers in c 10 ms for good, of a margin of 12.

## Provers

The first whole run had a wait for provers of 96 ms at the median and 730 at p99, with a quarter of their cores idle. In the model, distant provers caused most of it: each learned of a run at once, and its offer reserved a worker for a round trip.

| Seal to proof in ms: p50, p99 (share of distant jobs) | 27 provers on busy hosts | 18 provers |
| --- | --- | --- |
| Before | 442, 661 (25%) | 491, 791 (38%) |
| No moves | 379, 753 (9%) | 426, 865 (20%) |
| A distant prover learns of a run only after its extra round trip | 389, 547 (12%) | 450, 685 (22%) |
| No move to a distant prover | 390, 587 (7%) | 450, 654 (21%) |
| **Both, and no probe of a distant prover** | **372, 502 (0%)** | **427, 648 (7%)** |
| The same, and slow provers learn later too | 371, 498 | 398, 618 |
| The same as chosen, with a fan-out of 3 instead of 2 | 379, 515 | 426, 647 |

The rule for slow provers was not kept: it gains only when provers are short, and would delay a small pool that has no alternative. On quiet hosts the change gains 10 ms at p99.

A later whole run, with these changes and 39 provers instead of 27, had a wait of 48 ms at the median and 368 at p99. That includes the job's transfer and the proof's verification. The typical node's mean was 35 to 48 ms, and one
starved node's 138. Probes were 12% of the first attempts, since each of 24 nodes sent two a second. A cluster now sends at most as many as 6 nodes would. In the model that cut the jobs for each proof from 1.33 to 1.21 with 39 provers, at the same latency.

## A distant region is not slow

[The rule](failure-detection.md) of twice another's latency plus 50 ms was thought to cover regions. It does when idle. But a shard returns only to a node within two thirds of that: 77 ms, against c's floor of 60 to 70.
In the two whole runs, c had 79 of 117 verdicts of slowness, and in the second about half the load of the others. Its hosts also stole more, so the share of each cause is unknown. The simulation then showed a shard that did not return.
Comparisons now subtract half of the shortest round trip between the two nodes, at most 35 ms, so that a link that was always slow still counts.

## TCP

| One connection over 70 ms, two runs each | First 4 MB, ms | MB/s | 4 MB after a pause of 2 s, ms |
| --- | --- | --- | --- |
| Reno with the kernel's defaults | 610 | 53 | 400 |
| BBR with them | 637 | 42 | 66 |
| Reno with deploy/sysctl/pollard.conf | 611, 897 | 252 | 47 |
| The same with `initcwnd 1000 initrwnd 1000` | 400 | 255 | 47 |

CUBIC is not permitted in this kernel's namespaces, so it was not measured. At 30,000 payments a second on 3 shards, the final p99 of a normal second was 615 ms with Reno and 667 with BBR, which also had seconds of up to 900.
The API's window of 512 KiB a stream and raft's 16 MiB in flight suffice by calculation.

After a region's loss, the log and the runs move to connections that have never carried data. In the second whole run, the new leader's first commit took 750 ms. An idle bulk connection between regions now sends
one window of padding every 200 ms until its window is 4 MiB between orderers, or 1 MiB from a node. It uses the kernel's own round trip, so a busy loopback never triggers it. A random delay of up to 3 s, added after these measurements, spreads the 0.5 GB that a returning region of the target would get and send.

| Region a is cut off at 30,000 a second, two alternating runs | Worst second from b | From c | After the return |
| --- | --- | --- | --- |
| Cold connections | 1,372 and 1,182 | 1,317 and 1,283 | 745 and 870 |
| With padding | 1,027 and 1,025 | 1,208 and 1,230 | 688 and 663 |

The SDK also leaves a silent node after one round trip instead of two, so that a resend from c more often reaches the new leader's first block. The worst second from c after a node's pause was 1,017 ms before, and 857, 963 and 885 after.

## What still misses at a million a second

This is one run of the whole target on separate machines, with real proofs of 380 ms, and region a cut off for 60 s. The figures are for calls of about 40 payments, whose normal second has a p99 of 1.1 to 1.4 s.

| Event | Worst second's p99 | What the logs show |
| --- | --- | --- |
| The cut | 2.7 s, against a goal of 2 | An ordering leader after 0.4 s, and all 22 shard leaders after 0.8 s, as in the rig. 27 jobs then timed out on their way to provers. The rest was not traced |
| The ordering leader returns, 6 s after the region | 1.6 s | The handover took 90 ms. Four nodes in c counted as slow a second later, and two shards moved |
| The shards return, 10 to 22 s after it | 2.0 and 3.3 s | The bad seconds begin with those in which nodes in a took shards |

**So the return does disturb.** The likely cause is that a shard returns once its own replica is current, while the same node still catches up on the others. That is an inference from the timing. The rig's backlog is too small to show it.
A [later rig](returning-nodes.md) found another cause.

## Not built

| Idea | Would save | Why not |
| --- | --- | --- |
| Payments through a node of the caller's region, which learns of the commit directly | Up to 60 ms | It costs a forward for two thirds of all payments, and the nodes' CPU is scarcer |
| For a pending receipt, confirm the height beside the request to the leader | 30 to 60 ms of up to 130 | A second set of rules for a leader's answers. The target's reads are of final payments |
| Without a local replica, read from the nearer region instead of the leader | 30 ms for some reads from a and b, while a node is down | From c both are as far. That balance p99 is 120 to 180 ms |
| Heartbeats between the nodes of one zone | By reading the code: a wait of 200 ms every 5 s for the reads of a silent neighbour's shards | They share no shard, so each learns of the other's silence only from a read's timeout. The new peers would also change the comparison of latencies |

## Latency by region

The round trips are 30 ms between a and b, 60 ms between a and c, and 70 ms between b and c. Without the larger TCP buffers, a connection carries at most
about 50 MB/s over 70 ms. BBR added 50 ms to the final p99, compared with Reno. A leader zone saves its callers about 70 ms.

| Call | Crossings | From a | From b | From c |
| --- | --- | --- | --- | --- |
| The receipt of a final payment, or a read at a known height | None | 0 | 0 | 0 |
| A current balance | A round trip to the ordering majority | 30 ms | 30 ms | 60 ms |
| The receipt of a pending or unknown payment, or of an open hold | One to the shard's leader, and one from there to the majority | 30 to 120 ms | 30 to 130 ms | 60 to 100 ms |
| A payment, beyond its block and proof | One to the shard's leader, one from there to the ordering leader, and the commit | 30 to 150 ms | 60 to 160 ms | 90 to 130 ms |

Without region a, every commit and every current balance takes 70 ms. A balance read waits for the election of an ordering leader,
which takes up to half a second.

`go test ./test/faults -run NONE -bench Regions -benchtime 1x -v -region-rate 1500 -sysctl FILE` runs three regions in network namespaces, and needs root. These
figures are from one run on 4 cores, with **provers that sleep for 200 ms**, Reno, 12 shards, 6 nodes and 120,000 accounts. The callers
make 1,500 payments a second, 96% across shards, and 3,000 reads. Nothing was refused, and no answer was wrong.

| p99 in ms | Callers in a | In b | In c |
| --- | --- | --- | --- |
| Final | 618 | 630 | 600 |
| Balance | 53 | 59 | 88 |
| Receipt | 14 | 16 | 15 |
| Final in the worst second: a node is paused | 808 | 816 | 885 |
| The ordering leader is paused | 783 | 803 | 809 |
| Region a is cut off silently | | 1,095 | 1,162 |
| Region b | 983 | | 1,048 |
| Region c | 932 | 919 | |
| A region returns | 663 | 735 | 694 |

A proof that takes longer than 200 ms adds its excess to every final latency. At a million payments a second, the worst second was 2.7 s after the loss of a region, and 3.3 s while its
shards returned.
