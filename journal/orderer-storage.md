# Orderer storage: two databases, and a log that rarely leaves the memtable

## Problem

The raft log takes up to 12 MB/s, is on the path of every final receipt, and is useless a few seconds later. The chain takes about
0.3 MB/s, is not on that path, and is kept for ever. Neither may block the loop that sends heartbeats.

## Decisions

- **Two Pebble databases.** In one, a compaction of the chain or a long audit could stall log writes. The chain is written without
  fsync and synced before each checkpoint, since a restart rewrites the rest from the log.
- **Raft reads only memory.** The uncompacted log is a `MemoryStorage`, filled as soon as raft accepts an entry. A change of the commit
  index alone is not written, which leaves one fsync for each entry instead of two.
- **Proofs are verified at append time**, at most 32 entries ahead, so verification overlaps the fsync and the replication.
- **A raft snapshot is only an offer.** The follower pulls the leader's current state in chunks, with the code that nodes use, and then
  steps a `MsgSnap` for what it got. History is not in the snapshot: it is copied afterwards, so a replacement votes within
  seconds however long the chain is.
- **Pebble's fatal errors.** `Logger.Fatalf` must not return, or a failed commit looks successful. Each call runs on its own goroutine,
  `Fatalf` blocks for ever, and the caller gets the error and stops the process. The same path works in the simulation.

## Keeping applied entries on disk

The first version kept 64 MiB of applied entries on disk for lagging peers, with 16 MiB memtables, so every entry was flushed and
many were compacted before their deletion. The second deletes everything up to each checkpoint (every 32 MiB) with a 64 MiB memtable,
and keeps the trailing entries in memory only. The first is in the history up to commit 52cd5bb.

`BenchmarkOrdering` at 12 MB/s for 11 s, alternately, five orderers on one disk. The payload is 675 MB. The machine was shared.

| Version | Written | p50 | p99 | Load average |
| --- | --- | --- | --- | --- |
| Retained on disk | 2,148, 2,083, 2,163 MB | 10.3, 6.6, 11.3 ms | 86, 82, 89 ms | 22, 17, 13 |
| **Deleted at the checkpoint** | 1,620, 1,202, 1,199 MB | 16.8, 3.3, 3.3 ms | 263, 62, 56 ms | 20, 15, 11 |

The first run of the new version was the worst of all six. Its extra 400 MB suggests that a stall passed the 150 ms after which nodes resend
their proposals, and that the duplicates entered the log. The leader now drops a proposal that it has appended, until 600 ms after applying it.
The cost of the change: an orderer that has just restarted can serve a lagging peer only by snapshot.

## Memory

The entries kept for lagging nodes are decoded, and were first counted by their encoded size, with a limit of 64 MiB. Now the decoded size
counts, the limit is 32 MiB, and appends share their data with the transport. In the same benchmark, the peak memory of the whole process
(5 orderers, 192 followers) fell from 3,348 and 3,450 MB to 1,773, 1,680 and 1,125 MB. The load average was 64 to 94 on 32 cores: four of
these five runs had a p50 of 0.3 to 1 s, and a third run of the old version gave no result. The fifth had a p50 of 4.4 ms and a p99 of 37 ms.

## Disk

`BenchmarkLogDiskUsage` wrote 3.2 GB through the log in 14 s, the volume of nearly four minutes at a million transfers a second. The directory
peaked at 432 MB in the first half and 480 MB in the second. Pebble keeps several write-ahead log files of one memtable each for reuse, so the
large memtable costs disk as well as memory. A longer run was not made.

## Checkpoints at millions of transfers a second

32 nodes finalized 2.56 million transfers a second. At 3.5 million, single log writes took 0.5 to 1.6 s, the leader dropped proposals at
its limit of uncommitted bytes, and the backlog was still draining 10 s after the load had ended. The log takes about 35 MB/s there. By
calculation, a checkpoint of the inboxes is then 20 to 150 MB, it was due every 32 MiB, and Pebble wrote it three times. So a backlog
made the disk slower.

| Change | Reason |
| --- | --- |
| The checkpoint is a file, due only once the log has grown by twice its size | It is written once, and beside the log |
| Compactions of the log wait for 16 sublevels | Most of their input is deleted by then |
| No resend while a node's oldest proposal makes progress, and none of a run whose predecessor is in doubt | Resends and conflicts filled the log |
| 256 MiB are retained for lagging nodes, and as much may be uncommitted | 32 MiB lasted 0.3 s |
| The transport encodes 128 KiB at a time | Growing one buffer for a whole queue was 17% of a follower's CPU |

| 4.48 million offered, 12 s | Final per second, in millions | p99 |
| --- | --- | --- |
| First cluster: all but the third change and the limit on uncommitted bytes | did not drain in time; 3.8 | over 12 s; 2.2 s |
| First cluster: all | 3.8; 4.0 | 2.3 s; 2.1 s |
| Second cluster: none | did not drain in time; 1.0 | over 13 s; 13.5 s |
| Second cluster: all | 2.8; 2.8 | 4.6 s; 3.5 s |

The first cluster's rates are one generator's, times eight. The other changes' own gains were not measured.

A wrong guess: the changes did not make 3.5 million possible. New virtual machines took 4.5 s for the first touch of each GiB, against 1.1 s
later. With touched memory the old code held that rate too, at a p99 of 1.04 s. The gain is that overload no longer collapses the log.
Replacing Pebble with plain segment files, and sending credits around the log, are the next options.
