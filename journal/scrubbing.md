# Scrubbing

## Problem

Every read verified a checksum, but most old log segments and index pages are never read. Damage could therefore
accumulate on all three replicas, and a repair needs one peer that is wholly intact.

## Design

Checkpoints already verified whole files, but that code did not suit a background task. It read a segment of 32 MiB
or mapped a run of up to 1 GB at once, and through the page cache, where an intact page hides a damaged sector.

- Verification now advances in steps of 256 KiB, for checkpoints too. A timer separates the scrubber's steps, so it
  holds no maintenance slot and runs in the simulation.
- It reads with `O_DIRECT`. A buffered read followed by `POSIX_FADV_DONTNEED` was not built: it verifies the cached
  copy, and evicts pages that were in use.
- Each store gets 16 MiB/s divided by the shard count. That bounds a node without state shared between stores; a
  node with few shards scrubs more slowly than it could.
- A pass pins no file. If a read fails and the manifest no longer lists the file, the failure is ignored.
- Progress is not stored. A pass starts at a random file instead.

## Measurement

`BenchmarkSaveBodyDuringScrub`: one store on ext4 saves bodies of 20 transfers, each with its own fsync, while its own
files are scrubbed at a whole node's rate. Four alternating runs of 2 s, on a 32-thread virtual machine with a load
average of 50 or more.

| | Device reads, MiB/s | SaveBody p50, ms | SaveBody p99, ms |
| --- | --- | --- | --- |
| Without | 0 | 0.35, 0.39, 0.52, 0.31 | 1.02, 1.30, 1.30, 2.18 |
| With | 13.7 to 14.8 | 0.32, 0.49, 0.51, 0.37 | 1.30, 1.67, 1.53, 1.54 |

In three of the four pairs the p99 rose by about 0.3 ms. All files were cached, so the device reads show that the
scrubber bypasses the cache. A cluster's accepted latency was not measured.

## What remains

A repair replaces the whole replica. One bad sector in old history thus takes a replica out of service, and if it is
the only replica, the shard. Repairing a single file needs equal files on the peers, and theirs differ. Without an intact peer a replica is now
[rebuilt from all logs](damage-on-every-replica.md).
