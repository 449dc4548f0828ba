# Detecting a hung disk

**Problem.** With one node's ext4 file system frozen by `fsfreeze` for 30 s under load, `status` printed "no problems". The node's loops never wait for the disk, so it still answered, and its replicas
called themselves `ready`, 150 blocks behind. The manual permits the next restart at that point, and stopping a second node then stopped all payments.

**Decision.** `disk.Monitor` wraps the one `vfs.FS` through which a node or orderer uses its data directory, and keeps the unfinished operations. A disk is hung once the oldest is 5 s old.
The process reports that in its `HostReport`, which is built without a loop, and as `pollard_disk_hung`. Nothing in the protocol depends on it: leaders already leave a slow disk.

| Option | Verdict |
| --- | --- |
| Compare each replica's block number with the chain's | Not built. It misses orderers, reads and an idle cluster, and cannot tell a disk from a slow link |
| The node's latency relative to its peers | Not built. It exists only for nodes, is false when all disks hang, and is true after 300 ms on a busy machine |
| Pebble's `vfs.WithDiskHealthChecks` | Not built. It times no reads, and uses the clock, so a pause of the process looks like a hang |
| Only a periodic probe | Not built. It misses one hung file or sector |
| Exit on a hang | Not built. A process in an uninterruptible call cannot exit, and a storage outage of 10 s would end every process |
| Register every operation, and add a probe | Chosen |

**Details that matter.**

- **Age is counted in ticks** of a goroutine that sleeps 500 ms, not read from a clock. A pause adds at most one tick, and a starved process counts slowly. A node and an orderer that were paused for 12 s under load logged no hang.
- **An idle process needs a probe.** Each second it writes, syncs and reads one block with direct I/O. The file is unlinked, so no copy, backup or listing sees it. Skipping the probe after another sync would delay the alert by a second.
- **The state lasts 6 s longer.** Otherwise a disk whose every sync takes 6 s would show no problem for five seconds in six.
- **A scrape must not touch the disk.** The gauges of free space called `statfs` in the scrape, which a hung network mount would block. They now read a copy.
- **Page faults pass no file system call.** The first version covered only `madvise`. Timing all of `GuardReads` would be wrong, since it also covers merges of minutes and reads of the history location. So the index registers each
  page, fence search and batch of filter blocks. A fault that hangs until the next garbage collection [stops the process](hung-mapped-read.md), which `status` then calls unreachable.

**Measured** on three cores of a machine with a load average near 65.

| Case | Result |
| --- | --- |
| `status` names a node and an orderer whose syncs, or whose reads, are suspended under load | 4.9 s and 5.3 s |
| It names an idle orderer on a frozen ext4 | 5.1, 5.1 and 4.7 s. The problem ends 6.5 s after the thaw |
| Prometheus, with a scrape every 2 s, fires for an idle node on a frozen ext4 | 7.1, 7.2 and 6.5 s |
| One registered operation | 31 to 40 ns and no allocation, on one and on three cores |

`BenchmarkReplica` with 625,000 accounts and 600,000 random IDs, in three alternating runs:

| Nanoseconds | Plain file system | Monitored |
| --- | --- | --- |
| CPU time of a transfer's writes | 1,920, 1,392, 1,231 | 1,512, 1,100, 1,136 |
| Duplicate check of a new ID | 452, 338, 303 | 383, 342, 291 |
| Balance at an old height | 1,594, 1,493, 1,374 | 1,479, 1,473, 1,640 |
| List of 20 entries | 1,990, 1,804, 1,571 | 1,931, 1,986, 2,190 |

Only the list may be slower. The other differences are noise.

**Limits.** For up to 6 s after a hang begins, `status` still exits 0. Requiring a fresh sync from every process for each call would close that gap only until the call returns, and would fail on a busy disk.
The alert's bound is the sum of 1 s to the probe, 5 s, a scrape interval of 2 s, and a rule interval of 1 s.
A node of 34da23f ignores the new field, so `status` through it stays silent, as a mixed cluster confirmed. The few small files that a process writes with package `os` are covered only by the probe.

**Tests.** The fault scenarios `HungDiskSyncs` and `HungDiskReads`, and `monitor_test.go`. The first `HungDiskReads` suspended every `pread64`, and in one of four runs the node stopped answering altogether.
`/proc/PID/task/*/syscall` showed a thread suspended in a read of the cgroup's CPU quota. That is the runtime's monitor thread, without which blocked system calls keep their processors. The filter now lets those descriptors pass.

The probe's sync satisfied the slow-disk scenarios' check that a process has called `fsync`, so that check now resolves each descriptor and ignores the probe's.
Three of four runs of the two scenarios counted `internal` errors, all on streams of the slow node, 3 s after its disk returned. The node then stops relaying, and its reverse proxy resets the streams that are open.
