# Pacing merges and copies

## Problem

With random IDs at 500,000/s on six nodes, p99 rose from 735 to 840–935 ms after 190 s, with 72,053 refusals. Merges were the suspect. Reading the code gave three
ways in which they could reach a payment:

1. A merge ran at full speed: one core, and 13 to 26 million entries a second, or 200 to 400 MB/s of writes in front of the log's fsyncs. All shards of a node reach
   the same level at about the same time, so this lasts for minutes. The average need is a few million entries a second.
2. A store ran one merge at a time, and a node one per eight cores. Behind a queue of large merges the flushed tables piled up, and each is one more probe for every new ID.
3. Tables are mapped. A page fault keeps one of the Go scheduler's processors, of which a node has four, until the disk answers. With random IDs the filters' false
   positives fault at random pages as soon as the history outgrows the page cache.

## Changes

| Change | Alternative that was not taken |
| --- | --- |
| A merge works for 2 ms and sleeps for 6, unless the next merge's inputs are already waiting | A rate in bytes needs a figure per disk. A thread with a low priority keeps its Go processor while the kernel runs others, and delays garbage collections |
| Merges above 4 million entries have their own slots, and a store may run one of each size | |
| `madvise(MADV_POPULATE_READ)` before a page of a random ID, and ahead of a merge | `pread` would need a file descriptor per table |

`BenchmarkBlocksDuringMerge` has the first change by itself: blocks of 2,000 transfers with `-cpu 2`, three alternating runs at a load average of 18 to 31 on 32 cores.

| | No merge | Full speed | Paced |
| --- | --- | --- | --- |
| p99 of a block's check, fsync and commit, ms | 7.9, 7.0, 6.1 | 21.8, 19.3, 19.5 | 9.9, 10.7, 6.1 |
| Million entries merged per second | | 20, 13, 23 | 4.5, 2.7, 4.7 |

The hashing of a snapshot is not paced. One of 6.25 million accounts takes 0.9 to 1.3 s, which is 0.17 µs per transfer and replica, or 2.6% of a core on a node with 16 such
shards at 600,000/s. With snapshots back to back, a block's p50 rose by under 1.5 ms and its p99 from 7–15 to 21–30 ms, with 2 and with 4 cores. Pacing would hold the slot of the
small merges four times as long, for at most 2% of a payment's p99.

## Copies of a store

Each copy had one chunk of 512 KiB in flight, on the connection that also carries forwards, bodies and the chain. A node that refills 16 to 32 shards thus had 8 to 16 MB
queued in front of its payments. A fixed window for the node would suit only one link: two chunks fill a rack's link, and give 17 MB/s at 60 ms. So the window follows the
delay, as LEDBAT does.

One run each on a busy machine, with 16 shards at 40,000/s, and the emptied node's reads from its peers limited to 25 MB/s in a patched transport:

| | One chunk per shard | Window |
| --- | --- | --- |
| p99 before, ms | 311–361 | 311–324 |
| p99 per 100 ms during the copy, ms | 300–431 | 290–367 |
| Time to copy about 185 MB, s | 9.4 | 8.9 |

In both, p99 reached 490 to 530 ms for about a second when the 16 stores opened and fetched the blocks that they had missed. That catch-up is not in the window.

Two more faults of the copy were found by reading. The source verified a whole file before its first chunk, which a 1 GB table on a busy disk cannot finish within the
timeout of 10 s. The receiver read everything a second time at the end. Both now verify as they go.

## On separate machines

Two clusters ran side by side for 9 minutes, each with three nodes of 4 cores, 16 shards of 6.25 million accounts and 150,000/s with random IDs. In one, the sleeps, the
separate slots for large merges, the `madvise` call and the window were switched off. One run each. Their provers differed in speed (proof p99 463 and 398 ms), so
only the trends compare.

| | Off | On |
| --- | --- | --- |
| p99 of each minute, ms | 772, 764, 836, 806, 835, 832, 797, 833, 804 | 727, 704, 699, 685, 658, 654, 668, 674, 683 |
| Worst second after the first minute, ms | 990 | 806 |
| Copy of an emptied node, while all shards copy | 87 MiB/s, on a disk of 169 | 139 MiB/s, on a disk of 183 |
| p99 per 10 s during that copy, ms | 792–857 | 695–937 |

Neither refused anything, so the refusals of the problem above had already gone when the duplicate check left the shard's loop. Each node had about one major fault a second: nine
minutes do not outgrow the page cache, and **the gain of the `madvise` call and of the separate slots is not measured by itself**. The window did not lower p99 here, where the disk and not the link was the
limit. For the 937 ms, see [replacing a node](#replacing-a-node).

At full size, 12 nodes and 600,000/s, p99 was 3.4 s. The provers were 93% busy, so I added 32 cores, which changed nothing: provers fill any spare core with shorter runs. The blocks'
own stages took 0.64 s. The rest was in the one generator or its machine's link, and three generators gave 1.0 s.

The copy's source pinned every obsolete file of the shard, also those written after the copy began: its ID tables went from 100 to 213 files in a minute. It now pins only the
listed ones.

## Transfers that never end

Each of these copies something while the ledger moves on, and then needs what was written meanwhile. Five had no bound.

| Transfer | Why it could repeat for ever | Fix |
| --- | --- | --- |
| A store, with a history location | The copy outlasted the retention, and ended below the cold height | It reads the expired blocks from the location |
| A store, with regular archiving and no location | Likewise, and the nodes cannot read the archive | `archive` is refused while a replica catches up |
| Many stores on a slow link | All took turns in the window, and a source drops a copy that is idle for 10 s. At 64 shards that happens below 3 MB/s | Only as many copies start as keep the window full |
| The orderers' state, to a node | The download outlasted the 2,048 retained entries. A test saw four snapshots and no streamed entry | The orderer retains eight times the snapshot's size |
| The upload after an outage | A whole step's bodies had to arrive within 2 s | A step that fails is halved |

The first fix for the first row was to hold expiry while a replica catches up. It was shorter than reading the location, but a hold needs a limit, or one slow replica fills
every disk, and the limit of an hour brought the fault back. A hold that lasts while the replica makes progress has the same flaw. Copying only the changed files converges only
if the state alone copies within the retention. The hold is gone.

An orderer's own catch-up does not have the fault. Its chain records have a fixed end, and expiry only shortens what is left. Its log is compacted only after twice the state's
size in new entries, so of two consecutive downloads one meets no compaction, if the link can carry the log at all.

## Replacing a node

The run above left two misses: p99 was 37% higher in a copy's first 10 s and 14–19% as the stores opened, and the copy averaged 55% of the disk. Three more runs emptied one of three
nodes eleven times at 150,000/s, with each node's CPU time and disk size per second, the time of each chunk on the link and on the disk, and the link's own rate. The gap
from which a replica copies was lowered to 200 blocks.

**The first 10 s were probably not the copy.** At 100 million accounts the rise came 4 to 8 s after the *kill*, to 949–1,007 ms from about 850, while the emptied node was still down. The two others then
built new standby trees, at 2.6 to 2.8 cores of 4. With 20 s between the kill and the start, the first 6 s after the start had 800 to 871 ms. My guess had been the 16 genesis states that
the node hashes then. They take all its cores for 7 s, but it leads nothing yet.

**The rise as stores open is leadership that moves to a node without a free core.** All 16 copies ended together, and their stores replayed at once.

| 100 million accounts, random IDs; p99 is about 850 ms before | Worst p99 during the copies | While leadership returns | From the start to the last installed store |
| --- | --- | --- | --- |
| All copies and opens at once, 1.2 GB | 921 | 919 | 23 s |
| The same, 3 GB | 942 | 1,211 | 47 s |
| Copies in turn, and one open at a time, 1.8 GB | 876 | 974 | 28 s |

The limit on opens made them the bottleneck of the copy, and would slow every restart. Copies that take turns also end at different times, so only that was kept.

**The disk was the wrong roofline.** These machines' links are tunnels. Two plain TCP connections carried 140 MiB/s in one cluster, whose disk wrote 207.

| 10 million accounts, 0.7 to 2.4 GB | MiB/s while both sources send | On average |
| --- | --- | --- |
| All copies at once | 87–97 | 72 |
| Copies in turn | 93 | 69 |
| With a target delay of 30 ms | 105–110 | 75 |
| With a window of at least 8 chunks, twice | 98–118 | 90, 95 |

A chunk spent 20 to 48 ms on the link and 1 ms on the disk, except that the first write of a file syncs and verifies the previous one. Those waits added up to 300–500 ms a second, and shrank
the window to its minimum. A larger minimum would queue 160 ms on a link of 25 MB/s, so such a write now leaves the window instead. In the third cluster, whose disk wrote 214 MiB/s and whose two sources'
links carried 213 and 60, with S3 and a retention of 2 minutes:

| p99 is 811 ms before, and 889 in the worst second | MiB/s in the first seconds | On average | p99: median, worst second |
| --- | --- | --- | --- |
| Without that change | 53–67, and later 134–185 | 82 | 793, 875 |
| With it, twice | 164–180; 179–200 | 82; 96 | 780, 922; 783, 850 |

**The average still missed 70%.** Sources were chosen in rotation, so half of the shards came from the slow one, at 43 to 66 MiB/s, after the fast one had finished. A single copy also has only
one chunk in flight, which gave 30 to 45 MiB/s at the end of a run in the second cluster.

## A source whose link is busy

The next step was to choose the source with the fewest copies in progress (24ec92b). On separate machines, with links of 58 and 67 MiB/s, it averaged 104 and 85 MiB/s, and rotation 78 and 66.
To make the sources unequal I then capped one at 300 Mbit/s, about half of which its own proof jobs needed. **Its shards stalled for up to 17 s**, in three copies of four.

I first blamed the new choice, but network namespaces with links of 800 and 250 Mbit/s showed the same with rotation. The cause was the one window for all sources. The fast source's
chunks raised it more often than the slow one's lowered it, so the slow link had four or more chunks queued in front of the witnesses. Each row below adds to the one before, at 60,000/s with 16 shards
and 0.7 to 1.9 GB. The worst second's p99 was 1.2 to 1.3 s before the first copy.

| | MiB/s on average | Worst second's p99, s | Refused |
| --- | --- | --- | --- |
| One window, sources in rotation | 36, 49, 43, 55, 36 | 26, 24, 13, 13, 14 | 304,000 to 717,000 |
| The source with the fewest copies | 60 | 16 | 396,000 |
| A limit for each source, beside the total | 66, 66 | 4.9, 4.6 | 74,000 and 267,000 |
| A pause after any late chunk at the lowest limit | 72, 49, 51 | 1.3, 1.3, 1.3 | 0 |
| **A pause only if no chunk was in front of it** | 67, 84, 37 | 1.2, 1.2, 1.8 | 0 |

A limit of one chunk was not enough, because one TCP connection still gets half of a link. The first form of the pause also reacted to the copy's own queue, and used only 56% of an idle
slow link in the unit test. The total limit stays, since sixteen sources with one chunk each would queue 8 MB at the receiver.

The first version preferred the source with the highest limit, and a timeout lowered no limit. A second agent hung the disk of such a source, which stayed connected. In three runs of three,
several shards retried it every 10 s and ordered nothing, beside a healthy peer. A retry now goes to the source that has failed that shard least often, and a failure resets the source's limit.
The table is from before that fix, which changes nothing until a copy fails.

The price is the tail: a copy that started at the busy source stays there, which made the 37 MiB/s. Moving it would discard what it has copied, and was not built.
On separate machines with idle links of 196 and 58 MiB/s, copies of 0.4 to 0.7 GB averaged 86 and 167 MiB/s, against 129 and 101 before. They took 4 to 6 s, and **show no gain or loss in rate**.

With `--retry-refusals`, the capped node often stayed overloaded until the next copy. About a third of its bytes then went to callers, probably refusals. That was left alone.
