# The block log and snapshots

## A torn write or damage?

A replica that silently drops an acknowledged body weakens the majority that holds it. One that calls every torn
write damage copies a whole shard after each power loss, and after a site-wide one no replica would be left.

| Option | Outcome |
| --- | --- |
| Stop at the first invalid record | Hides damage, and drops all later bodies. |
| Damage if any valid record follows | Wrong: a disk may keep the later pages of an unsynced write. |
| Each batch records the previous synced offset | Cannot judge the last batch, which is the one that is not yet ordered. |
| **A 9-byte marker after each fsync** | Chosen. One more `pwrite` per batch, and no further fsync. |

`vfs.FS` cannot truncate, and appending after a torn write could revive stale records, so each start seals the
segment. It first rewrites and syncs the unmarked tail: after a process crash that is in the page cache only.

Tests inject a kill and an error at every write operation, followed by a second crash; keep random unsynced
pages and directory entries; and flip, zero, truncate and delete every file.

In a local cluster at 100,000 transfers/s, writing batches took 7% of a node's CPU, about 0.37 ms per block. That
cost is per block and not per transfer, so preallocation and a log shared by all shards were not tried.

## Snapshots without holding the loop

A shard of 6.25 million accounts has 100 MB of state. Fresh memory costs about 2 µs per 4 KiB page on the test
machine, so a copy on the loop would stop the shard for an estimated 50 ms or more.

| Option | Outcome |
| --- | --- |
| Copy on the loop | That pause. Not built. |
| Copy in pieces, with copy-on-write | A branch in the transition function, which the prover shares. Not built. |
| **Replay the log onto the previous snapshot, off the loop** | Chosen at first. It is the code that `Open` runs, so each snapshot also proves that recovery works and that the recent log is readable. |

The price is that each block is decoded and executed twice: 0.39 µs per transfer of 2.8 in the profile. A snapshot
follows about as many transfers as the shard has accounts. Each threshold is drawn from half to one and a half
times its average, which staggers the shards. [indexes.md](indexes.md) has the times of `Open`.

## Snapshots from the live state

The estimate above was mostly page faults, and those need no lock. Commit 90cf944, whose parent has the replay, takes them
first and then copies the state under the read lock, off the loop. The copy is checked against the ordered root, which now
also detects damage to a follower's state in memory. The manifest lists the file after the next flush, since the snapshot must not be
ahead of the indexes.

Write CPU per transfer and replica fell from 2132–2144 to 1884–1911 ns. In exchange a `Commit` can wait for one copy in memory, 10 MB
at 625,000 accounts, and a snapshot no longer exercises recovery.

## Found in review

Record checksums were bound to chain, shard and offset. Replicas have nearly identical logs, so a read that
outlived a repair could have accepted another block's valid record. Reads now check the number and body hash too.

## Not done

Nothing scrubs old segments and runs in the background. Damage there is found when a read, a merge or a copy to a
peer touches it.

## Measured background work and long runs

A local snapshot is not paced: one of 6.25 million accounts takes a core for 0.9 to 1.3 s, and meanwhile the p99 of storing that shard's blocks
is 21 to 30 ms instead of 7 to 15 (`BenchmarkBlocksDuringSnapshot` in internal/shard/store).

One run each on separate virtual machines, with nodes of 4 cores, 3 replicas, 0.2 s proofs, 30% cross-shard, random IDs, a skew of 0.99 and no
location. Nothing was refused and no checked answer was wrong. Longer runs were not made.

| | 12 nodes, 64 shards, 400 million accounts, 600,000/s | 3 nodes, 16 shards, 100 million accounts, 150,000/s |
| --- | --- | --- |
| Duration | 6 minutes, after 2 minutes of earlier load | 9 minutes |
| Prover cores; proof p99 | 88; 536 ms | 24; 398 ms |
| p99 in the first minute; in later minutes | 1,050 ms; 915–1,087 ms (medians of each second's p99) | 727 ms; 654–704 ms |
| Worst second | 1,842 ms | 925 ms |
| A node's `RssAnon`, from the first minute to the last | 4.2–4.4 GiB, rising by 2–7% | 4.2–4.3 GiB, rising by 5% |

One run of 30 minutes on three cores, with sleeping provers, had 3 nodes, 8 shards, 2 million accounts, a location and a retention of 3 minutes. It carried 25,000 payments a second, 96% across shards,
and 50,000 reads. Nothing was refused and no checked answer was wrong. The figures are means of a node, and the median of each minute's p99. The worst minute had 668 ms, while tests ran on the same cores.

| Minutes | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
| --- | --- | --- | --- | --- | --- |
| `RssAnon`, MiB; an orderer's | 586; 222 | 585; 233 | 577; 237 | 576; 238 | 578; 238 |
| Disk, MiB; an orderer's | 700; 394 | 686; 397 | 679; 394 | 688; 396 | 671; 395 |
| Open files; mappings | 64; 344 | 64; 362 | 64; 356 | 64; 354 | 64; 355 |
| Final p99, ms | 535 | 530 | 521 | 496 | 511 |

### Memory, open files and start time

| Per replica | |
| --- | --- |
| Heap | 16 bytes per account. The leader and a warm successor have 32, or 48 on a shard with fewer than 2 million accounts. A long record adds its size, and 32 bytes on those two. There are also about 3.5 MiB of recent index entries, or up to eight times that on a shard above 15,000 transfers/s. An index of the credits in the inbox and the last 12 blocks takes about 100 bytes for each. A snapshot, a new leader and a new warm successor briefly need a second state, and a merge 2.5 bytes per entry, at most 170 MB. |
| Open files | One. Tables are memory-mapped, and old segments are opened for each read. |
| Work at start | One snapshot, and the replay of on average half as many transfers as the shard has accounts. A small shard replays up to about 500,000. With 15.6 million accounts and the files in the page cache, that takes a core for at most 6 s. |
