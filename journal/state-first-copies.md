# Copying a new replica's state before its history

**Problem.** A copy took every file of a store, and the new replica stored no new block until it ended. A shard of the national target has 250 MB of state and
700 GB of history. At the 82 to 200 MiB/s that copies have [reached](#replacing-a-node), that is 1 to 2.3 hours for each shard, during which the next failure stops it.

Options without numbers were compared on paper.

## Which state

| Option | Verdict |
| --- | --- |
| The source's last snapshot, and the ordinary catch-up | Built first, since the source only reads files. But a snapshot of 15.6 million accounts may be 23 million transfers old, and their replay took twice as long as a whole copy (below) |
| **A new snapshot, if the last one is older than an eighth of the interval** | Chosen. We expected it to raise the source's p99, and it did not. It is the source's ordinary snapshot, taken early. After 8 s the source sends the old one, so the recipient needs no longer timeout |

The state is copied twice, so a copy is whole while the history is smaller than the state, or than 128 MiB. The first threshold, 1 GiB, would have allowed 10 GB for a node of 8 replicas.
Only a store that opened empty, and has acknowledged nothing, takes such a copy. A damaged or stale one still has old blocks that may be needed.

## How the history arrives

| Option | Verdict |
| --- | --- |
| Add the source's older files to the running store | Tables hold positions in their own log, and each replica has other segments and merges. Only the first source could finish the copy, and only if it never restarts |
| Fetch old bodies newest first, and index them again | Any source would do, and it could resume. But an account's entry is its value *before* a block, which needs a replay from an older state |
| **Copy a whole store beside the running one, replay the difference, and switch** | Chosen. It is the old copy with its atomic installation, so no write is new to crash recovery. It costs a second state in memory, the newer blocks twice on disk, and one reopening, which takes over the state in memory |

To resume, the recipient must know which staged files the source still has. Replicas give one name, and often one size, to different files.

| Option | Verdict |
| --- | --- |
| Compare digests | Both sides read every file, which on a cloud disk takes as long as the copy |
| A checksum of each file in the manifest | Older files lack one, and it would double a manifest of 11,000 segments |
| One ID for each store | A disk that comes back old keeps the ID, and writes other files under the same names |
| **A random ID in the source's manifest for each file set** | Chosen. A later manifest with that ID descends from the staged one, so the files that both list are equal. It keeps the last 32 |

A file gets its name only once it is synced and verified. The first version did not sync the directory after that, and the simulation's power loss cost it every file.

The cold boundary serves both purposes. A state-only store is cold up to its snapshot, in a span that has key ranges and no objects. Every reader already had to
treat a failed cold read as a refusal, so the duplicate check, refund totals, references, late debits and statements needed no new code, and cannot take a gap for a zero.

The first design also copied the ID filters, so that such a replica could lead with random IDs. They take 2.3 bytes for each entry, which is about 19 GB for 700 GB of history,
and so would make the first step depend on the history again. The replica instead has only the ranges, and leads only if no other can. One range for all IDs let a single ID that was dated in the future block every new one until that date,
so each of the first 256 such moments has a range of its own.

## When an old copy may go

| Option | Verdict |
| --- | --- |
| At the end of the move, as before | Two moves in a row would leave one copy of the history, and three none |
| The move's last phase waits for the history | A shard has one move at a time and a cluster four automatic ones, so the next repair would wait for hours |
| **The placement lists history holders, apart from its move** | Chosen. A single failure adds none, since the other two replicas are a majority |

Two planned moves in a row still left one complete replica, whose crash would have refused refunds and random IDs for hours. So the second swap waits for a history, unless its old replica has failed.
An automatic move cancels a move in that phase, so no repair waits.

Downloads had the same trap: a node admits only as many as fill its link, and a history would hold its turn for hours. Those of the history now do not count against the others, and their chunks go last.

If every complete copy is gone, the replicas would have stayed state-only for ever, where empty ones rebuild themselves. So they take the location's snapshot in the same way.

## Measurements

`BenchmarkNewReplica` times a new store from its first file to the source's tip, and counts the bytes that a network would carry. It has no network and no pacing. Before the new snapshot, three alternating runs on two
busy cores of a shared EPYC virtual machine, with blocks of 4,000 transfers, UUIDv7 IDs and the files probably in the page cache:

| Accounts | Transfers | Whole store, as before | State first | Blocks replayed |
| --- | --- | --- | --- | --- |
| 625,000 | 4 million | 339 MB, 0.50–0.56 s | 17 MB, 0.16–0.18 s | 49 |
| 625,000 | 32 million | 2,742 MB, 3.1–3.7 s | 28 MB, 0.61–0.63 s | 123 |
| 15.6 million, as in the target | 32 million | 3,051 MB, 7.5–8.3 s | 954 MB, 15.1–16.7 s | 4,500 |

The last row was a surprise, and led to the new snapshot. These runs had real processes on four cores of that machine, **sleeping provers**, shards of 15.6 million accounts, 96% across shards, streamed calls and no reads.
The new node had one core. Each is a single run, nothing was refused and no answer was wrong. The p99 is that of each second, as median and worst.

| Run | Until all replicas store new blocks | Until they have the history | p99 before | p99 meanwhile |
| --- | --- | --- | --- | --- |
| 2 replicas of 0.9 GB of history, 31,250/s, loopback | 8.2 s | 13.1 s | 475, 481 ms | 477, 493 ms |
| 8 replicas, 15,000/s, a link of 60 ms and 2 Gbit/s, chunks of 512 KiB | 61 s | Over 90 s | 466, 544 ms | 463, 531 ms |
| The same with chunks of up to 4 MiB | 44 s | 68 s | 461, 521 ms | 463, 518 ms |

The last two had lowered thresholds, since their history was 40 s long. In both, the new node's one core first took 12 s to compute eight genesis states, which the copies then replace.
The second run's p99 is that of the first 60 s. When the leaders were then balanced, two nodes built Merkle trees on the three cores that all other processes shared, one missed its heartbeats, and a second had a p99 of 1.9 s.

With one replica in each region, every source is distant, and a download has one chunk in flight: 8 MB/s at 60 ms, or a day for 700 GB. Several chunks in flight would need a new transfer protocol, and the source verifies a file in order.
So a chunk grows to what the link carries within the window's allowed delay. A slow or congested link keeps the small one.

**At the [national peak](national-peak.md), on separate machines, this missed the goal.** Only 3 of 8 replicas stored new blocks after 73 s, and p99 rose on hosts that were noisy anyway.

| What the node's log and metrics show | Cause |
| --- | --- |
| The first copy began after 9 s | The node computes eight genesis states first, and twice reported itself as slow |
| A state took 44 s, at 6 MB/s | That is one chunk of 512 KiB for each round trip, so the chunks had not grown |
| Four copies had begun after 12 s, and the eighth after 54 s. The node copied 1.85 GB in all, about 30 MB/s | The window admits copies only as its limit grows |
| Three histories began at 65 to 68 s, beside five states | A history needed only room in the window. It now waits while the node copies any state, which cannot account for the miss |

The second and third rows probably have one cause, which we did not measure: the window takes a chunk that is 25 ms late for a queue of its own making, and a busy node and its links are that late by themselves.
Our link had no jitter, so it hid this.

A model in the window's tests then gave three causes. It copies 8 states of 250 MB over 60 and 70 ms and one link of 130 MB/s, after 5 s for each source's snapshot. Busy machines add a fixed time and a uniform jitter
to each request. Its last column resembles that run, but those times are a guess. Each row adds to the one before.

| Seconds for all states, with a fixed time and a jitter of | 0, 0 | 0, 40 ms | 0, 80 ms | 20 ms, 0 | 20, 40 ms |
| --- | --- | --- | --- | --- | --- |
| Before | 33 | 84 | 218 | 67 | 78 |
| Eight copies start at once. Before, each wave waited for its snapshots with an idle window | 28 | 50 | 196 | 52 | 68 |
| Between regions a chunk may be late by three times the mean difference between consecutive ones, up to 60 ms | 27 | 31 | 37 | 52 | 62 |
| The chunks grow while the fastest of eight is on time. Before, a request's fixed time counted as time on the link | **23** | **26** | **34** | **26** | **32** |

The longest queue before that link rose from 23 to 75 ms, and before one of 13 MB/s from 86 to 160 ms. A floor for the rate would have had no such bound. Two first forms failed: the jitter included the difference between
large and small chunks on a link that had become slow, and a trial of larger chunks on a slow link queued 290 ms.

We first built only the second and third rows, and real processes showed no gain: 65 against 70 MB/s. A log of each chunk had no late one, but chunks of 1 MB, which led to the fixed time.
With all changes, `BenchmarkRegions` emptied a node of 8 replicas of 15.6 million accounts, 60 and 70 ms from its two sources, at 20,000 payments a second with sleeping provers and lowered thresholds, on 7 cores of a busy host.
In two alternating pairs the last state was installed **21 and 21 s** after the start, against 27 and 35 s. The worst second's p99 until then was 660 and 693 ms, against 635 and 649, and about 620 before the fault.
A copy now also comes from the nearest source that has room, and no history starts while the node opens or replays a store. Neither was measured.

**Restart.** In the first run a killed node served after 3.3 s with 5.6 million payments and credits to replay on each shard, and after 4.6 s with 12.5 million. Both include about 1.2 s for the genesis, and the node shared the four cores with the whole cluster.
A store opened in 5.2 to 5.9 s at the longest interval between snapshots, 70 million index entries, in an uncommitted benchmark. So nothing was changed for the goal of 10 s. More frequent snapshots would have cost every payment.
All files were in the page cache. After a reboot a node of 8 such replicas reads about 4.5 GB, which needs a disk of 500 MB/s.

Not measured: the whole copy of a history above 1 GB with real processes, and the automatic replacement, which copies four replicas at a time.

## Tests

`internal/shard/store/state_only_test.go` compares every kind of read with the full history, and crashes at every write. `test/simulation/state_first_test.go` withholds the history through two
moves and a repair, lets a state-only replica lead, and crashes at every write of both copies. Every second seed of the other simulations copies the state first.
With the missing span hidden from the duplicate check, the simulation executes a resend twice, and without the move of the saved bodies it loses an acknowledged one.

Two tests first failed because so short a history is replayed from the genesis before any copy ends. They now drop that request.

A second reader found no way to a wrong answer, but these faults: `remove` waited for ever for history holders while over a third of the nodes were silent; `recover` ignored a state-only
copy whose earlier blocks were in the location; and such a copy could outrank a draining complete one in an election. `test/operations/state_first_test.go` empties and crashes every node in turn under load.

One of 500 seeds reported a damaged replica as stalled. It was copying 6 MB in the test's chunks of 1,000 bytes, and had reached file 85 of 86. The simulation now extends its timeout while one transfer of over 30 s still advances.

## Open

A damaged replica still takes the whole copy, during which it stores no new block. Its files may hold the only intact copy of a block, so the operator decides whether to delete them.

## Replacing a node

With the state first, a node 60 ms from its sources stored new blocks of 8 shards of 15.6 million accounts after 44 s at 15,000 payments/s, and p99 did not rise. At a million a second on separate machines,
only 3 of its 8 replicas did after 73 s, which **misses the goal of 60 s**: a copy yields to delays on the links and on the node (method). The rest of this section is about whole copies.

One of three nodes was emptied twice, in the cluster that measured snapshots, and copied about 2 GB each time. Its disk wrote 214 MiB/s,
and the links from its two peers carried 213 and 60 MiB/s.

| | First copy | Second copy |
| --- | --- | --- |
| Rate while both peers sent | 164–180 MiB/s | 179–200 MiB/s |
| Average until the last store was installed | 82 MiB/s | 96 MiB/s |
| Each second's p99 until leadership had returned: median, worst. Before, 811 and 889 ms | 780 ms, 922 ms | 783 ms, 850 ms |

Those copies took their sources in rotation. The present choice, below, gave 86 and 167 MiB/s for 0.4 and 0.7 GB on similar links, against 129 and 101 in rotation.
With 6.25 million accounts per shard, the return of leadership raised the worst second's p99 by 15%.

Each shard copies from one peer, with one chunk in flight, which is up to eight times larger between regions. A faster peer gets more of the shards, and a copy yields to its source's other traffic, down to about 2 MB/s.
A copy does not change its source, so the last one from a slow peer sets the total time. In network namespaces, at 60,000/s, one source had a link of 250 Mbit/s and needed
more than half of it for payments. Three copies of 0.7 to 1.7 GB averaged 37 to 84 MiB/s, with no refusal and a worst second of 1.2 to 1.8 s, against 1.2 s without a copy.

A slow link carries each chunk, body, chain snapshot and page of chain records once. If one is late, its receiver sends a probe that the source answers behind
the data, and asks again only if that answer comes first. After 5 to 10 s without data it starts again, and that timeout doubles.
