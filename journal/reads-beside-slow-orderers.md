# Reads beside slow orderers

**Problem.** At [the brief's size](brief-size.md), a balance read took 15 ms in the node, and 125 ms at p99, while the nodes were a third idle. The hosts withheld 23% of the orderers' time.

**How it was measured.** 64 shards, 3 nodes, 5 orderers, 2 million accounts, 10,000 single JSON payments and 30,000 single reads a second, with sleeping provers, all on 10 cores of a shared virtual machine.
A temporary build had timers around each wait, and held each message between processes for 1 ms, which gave a round trip of about 3.5 ms. A slow process was stopped for 75 ms of every 100. Each figure is one run of 7 to 9 s.

## Where a balance read's time went

p50; p99 in ms, in one node. In the third column that node streamed from a slow follower.

| Wait | Quiet | Two slow followers | A slow ordering leader | Another node is slow | Another node is dead |
| --- | --- | --- | --- | --- | --- |
| The first call of a batch, for the others | 4.9; 8.2 | 4.9; 8.2 | 4.1; 9.7 | 4.9; 7.5 | 5.8; 8.9 |
| The round that confirms the height | 5.3; 12.6 | 4.9; **17.9** | **39; 85** | 4.9; 11.6 | 4.9; 9.7 |
| The stream and the position file, up to that height | 0; 4.1 | 0.6; **78** | 0; 36 | 0; 2.1 | 0; 2.2 |
| The router and the replica | 0.4; 3.4 | 0.4; 2.1 | 1.6; 12.6 | 0.4; 3.8 | 0.6; 3.8 |
| Of which the shard's loop | 0.2; 1.5 | 0.2; 1.0 | 0.6; 4.1 | 0.2; 1.0 | 0.2; 1.5 |
| The API's loop, for the response | 1.3; 5.3 | 1.3; 4.9 | 1.5; 6.9 | 1.3; 4.9 | 1.3; 4.5 |
| p99 at the callers of all nodes | 28 | **101** | **117** | 370, from that node's callers | 77 |

**Wrong guesses.** No read waited for a replica to apply a height, because a body is saved during its proof. Commits on the shard's loop did not matter. A slow or dead node did not change a healthy node's balance reads at all.
The tail came from the orderers: a read needs the leader, two followers for its round, and a third for the stream. Every detector there has a timeout of 125 ms or more, or takes the minimum of a window, which a process passes between its stalls.

## Changes

| Change | Balance p99 at the callers, ms | Cost |
| --- | --- | --- |
| A round goes to the other followers after two round trips and 3 ms, instead of at the next tick of 25 ms | Two slow followers: the round's p99 from 17.9 to 12.6 | One cancelled timer for each round |
| The stream moves to a follower that has the missing entries, after the same delay | Two slow followers: from 101 to 23, and the final p99 from 535 to 485 | Up to 32 entries are sent twice. The source gets its node back after 4 to 128 s |
| A leader that stalls in each of 3 s hands over | A slow leader: 117 for as long as it lasted; now the quiet figure after about 3 s | One election |

**The stream.** A follower's reply to a round now has its applied index. That is direct evidence, and covers a stall, a slow disk and a slow link alike. A rule on the source's silence was not built: a round often does not ask the source,
and a source with a slow disk answers. A second subscription beside the first would have hidden the source's faults from the existing detectors. The limits keep a node with a bad link from moving in circles:
the stream must stand still, lack at most 32 entries and have a waiting read, and it moves at most twice without progress. It never moves to the leader, whose bandwidth limits the ledger. Between regions the delay is over 60 ms, so little changes there.

**The handover.** Each orderer measures how late its own ticks are. The leader compares the *least* of its last three seconds' worst stalls with a candidate's *worst* of 30 s. By calculation, comparing means would move the leadership every 20 s
among equal orderers that stall every other second. An orderer reports its worst stall as the leader for 10 minutes, so stalls that the leader's own work causes cost at most four elections in that time. The leadership stays in its zone and region.
A first version also required 200 ticks of leadership, which a stalled leader took 9 to 18 s to count. It remembered only the stall for which it had handed over, and failed
`TestOrderersKeepALeaderIfEveryLeaderStalls`, where the earlier leaders were deposed instead.

## At the full rate

60,000 single JSON payments and 120,000 single reads a second on 64 shards, 40 million accounts and TLS, on a quiet machine with 32 cores, with the sleeping provers and the delayed messages above. Nodes had `GOMAXPROCS=8`. Each cell has the balance p99
at the callers in ms, for three alternating runs of 5 s after a warm-up. **The right column also includes the new shedder, which ended the failures, and at 3 s the cheaper waiting calls, which gained most there.**

| Case | a0d667e3 | Its failed reads | Now, with no failed read |
| --- | --- | --- | --- |
| Quiet | 42, 23, 22 | 0 | 22, 21, 21 |
| Two slow followers | 93, 100, 86 | 0, 0, 2,834 | 23, 22, 23 |
| A slow ordering leader, from the fifth second of its fault | 113, 101, 133 | 26,976, 0, 5,794 | 27, 21, 26 |
| The 5 s from a node's kill | 57, 72, 53 | 0 | 54, 79, 52 |
| 3 s proofs | 688, 368, 406 | 84,594, 8,525, 22,458 | 115, 128, 112 |
| 3 s proofs, and every lookup needs the leader | 383, 233, 459 | 16,193, 946, 8,936 | 111, 56, 80 |
| 3 s proofs, and a node is down | 203, 378, 445 | 24,823, 34,292, 62,105 | 47, 39, 193 |

For the lookups that need the leader, the generator asked for unused IDs, which take the path of a pending transfer. Such a lookup took 8 ms instead of 0.8 behind the batch, because the leader confirms its epoch, and cost the nodes 9 to 15 µs more.

**CPU time was not the problem.** In one run on 22 shared cores, 120,000 reads added 1.9 cores to the nodes, or 16 µs each. The reader's loop had 5% of a node's CPU time, and the API's loops 45%. So no faster path to a local replica was built.

**Shorter waits for a batch were measured, and not kept.** The goal of 30 ms holds without them, and a cluster that has lost a node needs the cores more.

| Three runs | Balance p99 | Receipt p99 | Cores of nodes and orderers |
| --- | --- | --- | --- |
| Batches every 6 ms, as now | 20.7 to 21.7 | 14.3 to 14.8 | 9.4 to 10.0 |
| Every 3 ms | 18.0 to 18.3 | 11.7 to 11.9 | 10.0 to 10.2 |
| And the API's loops every 1 ms instead of 2 | 16.8 to 17.1 | 10.3 to 10.4 | 10.3 to 10.8 |

**An earlier hedge in the router was not built.** With six nodes, the slow one delayed its neighbour's reads by up to 161 ms for 0.7 s. It then counted as starved, and the routers left it.

## What remains

**With 3 s proofs the p99 is 40 to 190 ms.** It was 21 to 85 in the node that was read, where most long waits fell into the collector's marking of the open calls and delayed every stage alike. The generator was up to 32 ms late too.

**On separate machines the p99 was 40 ms,** and 23 in the node, with a round trip of 3 ms. While one node was starved it was 205. That node had lost its callers: the tail was on the two others, whose hosts then withheld 20 to 40% of their time.

**A stall of the leader delays every read, for its whole length,** until the handover, and always if all orderers stall alike. A majority of followers could confirm their last log index without the leader. But the read must then wait until that index is committed,
and at 256 blocks a second an entry is nearly always in flight. Only a lease avoids that, and then clocks would decide safety.

**A slow fsync of the position file delays the node's reads.** It took 0.6 ms typically, and up to 65 ms on the shared disk. A node must record a height before it shows it, or a recovery could lose that height.

**Tests.** `internal/ordering/orderer/stalled_reads_test.go`.
