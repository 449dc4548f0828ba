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
