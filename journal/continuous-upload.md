# Continuous upload, expiry and a restore from a snapshot

## Problem

At the peak the ledger wrote 1.1 TB a day and nothing bounded it. Archiving freed half and made that history unreadable. A restore replayed from the genesis, and
a backup was as fresh as the last time someone ran the command.

## What the location holds

| Option | Verdict |
| --- | --- |
| Each replica's files as they are | Replicas differ physically (flush points, log offsets), so no other replica could use them. A sealed segment is also minutes old, which rules out a recovery point of 5 s |
| One stream of blocks per shard | 64 writes a second instead of 2, and a consistent height needs a 65th stream. It would scale with the nodes, and is the next step if one uploader is not enough |
| **One stream of blocks by height, in the existing chunk format, and per-shard snapshots beside it** | Chosen. Bodies exist once, every prefix is a consistent ledger, and `backup` uses the same writer. One uploader kept up with 300,000 transfers/s, with a worst delay of 1.3 s |

A year has 31 million chunks. A manifest cannot list them, and the old linked list of manifests would take 490,000 requests. Chunks therefore fold into pages of 32, and a
manifest holds only the right edge of that tree. A chunk starts with a table of offsets, in a field that the old message ignores. The newest manifest is found by three
listings. A binary search over the numbers was rejected: one missing manifest would have looked like the end, and a restore would silently have lost everything after it.

Shard snapshots are taken at each replica's own tip, since a store cannot clone an earlier state. The orderers' state is from the round's start. A restore reads blocks from
there, and skips those that a shard already has. The writer gets that state by replaying what it uploads, which also means that a location never holds an invalid chain.

## Who uploads

The first idea was the leader of shard 0. That follows crashes, but not a node that only lacks access to the location. Since the conditional write of a manifest already makes
concurrent writers safe, no election is needed: each node watches the manifests, and steps in after a delay that depends on its rank. The same watch sees a takeover.

## The rate of one uploader

A run at a steady rate shows only that the upload kept up. Its limit is the rate at which it clears a backlog, so `BenchmarkUploadBacklog` sets the location after the load. Against a
local SeaweedFS with 20 ms per request, that was a weight of 969,000 a second, enough for 600,000 transfers/s. The figure flattered it: a cloud store gives one connection about 60 MB/s,
and each step wrote one object. With that limit, three alternating runs on 8 busy cores:

| | Weight per second | Transfers/s at 30% cross-shard |
| --- | --- | --- |
| One chunk of up to 12 MB per step | 577,000, 560,000, 556,000 | 430,000 |
| Steps 2.5 times as large, in concurrent chunks of 4 MiB | 979,000, 1,054,000, 1,135,000 | 750,000 to 870,000 |

The two changes were not measured apart. A step still fetches, replays and writes in sequence. [Overlapping those](upload-at-the-national-peak.md) came later.

## Detecting a live cluster

An idle cluster could write heartbeats, but a restore should not wait long, and one every 5 s is 6 million objects a year. Instead the restore writes a probe and the cluster
answers it. The 6 s of waiting overlap the download. The takeover comes last, so a restore that fails fences nothing.

## A directory as the lock

A manifest is created with a hard link, which fails if the name exists. Where links are missing, as on exFAT and some SMB servers, the code checked and then renamed, so two
writers could both win.

| Option | Verdict |
| --- | --- |
| Refuse such a file system | It would end `pollard backup` to a removable disk |
| `renameat2(RENAME_NOREPLACE)` or `flock` | Linux only, and a network file system may accept them and enforce them for one host |
| Create the manifest with `O_EXCL` and write it in place | A reader sees half a manifest, and a crash leaves one |
| **Rename a directory that holds the data** | Chosen. That fails wherever the target has content. The directory stays, and any writer completes the winner's publication |

NFS caches an absent name for up to 60 s, longer than a probe waits. The manual asked for a mount option. A read now opens the parent directories before it believes
an absence, which close-to-open consistency turns into a revalidation. No NFS server was available to test that.

## Damage

Rewriting one damaged chunk in place covers neither pages nor snapshots. The uploader instead continues from the last verified manifest, and publishes only once it has reached the
old height. Reading back "the heights above the verified one" is then wrong, because a rewind replaces chunks below it. The read-back compares the two trees by object name.

## What the simulation found

Of 200 seeds with a location, 3 failed, all with a retention of seconds. Both causes would also occur, more rarely, at real sizes.

- A replica whose copy from a peer took longer than the retention found its next headers expired, and copied again for ever. It now reads them from the location; see [pacing](pacing.md#transfers-that-never-end).
- A replica move waited until no block of *any* earlier configuration was unordered. The upload changed the configuration more often than a proof takes, so that never happened. The
  placement now records the version of its swap.

## Wrong guesses

- The replay was expected to dominate a restore, and the plan was a snapshot every half account count. The worst case at one per account count, 30 million transfers, restored in
  14 s, so the cheaper interval stayed.
- An orderer's chain seemed to leak under expiry: 1,062 MB after 2 billion transfers, for a window of about 110 MB. The benchmark wrote 800 times faster than real time and had outrun the
  compactions. Waiting for them, it stays between 139 and 232 MB.
- Imported references were not part of the origin, so a restored cluster refused unique references until the operator found `account-ids.csv`. They are now in the backup.

The current figures are in [the last section](#measured-upload-and-restore).

## Measured upload and restore

On one machine with 32 cores of an AMD EPYC, with 40 million accounts, 64 shards, 3 replicas, 30% cross-shard, 0.2 s proofs and a directory as the location.

At 60,000 transfers/s, in three alternate runs of 36 s each (`UP_FLAGS="--history-location DIRECTORY" scripts/benchmark --rate 60000 --warmup 4s --duration 36s`). They are too short to
include a snapshot, which at this rate follows every 9 minutes and is measured below.

| | Final p99 | CPU of the nodes |
| --- | --- | --- |
| Without a location | 1,202 to 1,226 ms, median 1,223 | 151 to 158 s, median 155 |
| With upload | 1,175 to 1,248 ms, median 1,190 | 155 to 161 s, median 158 |

Each figure below is from one run.

| | Result | Command, after `go test ./test/operations -run NONE -benchtime 1x -timeout 1h` |
| --- | --- | --- |
| From final to uploaded, at 60,000 transfers/s, with the uploader's node killed every 15 s | p99 2.1 s, worst 2.4 s | `-bench UploadAndRestore -history-up "--accounts=40000000 --shards=64 --provers=4 --nodes=4 --local-retention=20s" -history-bench "--rate=60000 --duration=80s" -history-kill-every 15s` |
| Restore from a snapshot, with 800,000 later transfers | first payment after 9 s | the same run |
| From final to uploaded, at 300,000 transfers/s | p99 1.2 s, worst 1.3 s | `-bench UploadAndRestore -history-bench "--rate=300000 --duration=100s"` |
| Restore that replays 30 million transfers from the genesis, about the most between two snapshots | first payment after 14 s | the same run |
| Receipt from SeaweedFS with 20 ms per request and empty caches, on 8 busy cores; 400,000 accounts, 3 million transfers | 145 to 147 ms | `-bench ColdReads -history-up "--accounts=400000 --shards=8 --provers=2" -history-bench "--rate=40000 --duration=75s"` |
| Statement page of 10 to 23 entries, likewise | 241 to 291 ms | the same run |

These ran on 8 cores of the same machine while it was busy. `-history-s3` selects SeaweedFS, slowed to 20 ms and 60 MB/s per request.

| | Result | Command, likewise |
| --- | --- | --- |
| Highest rate of the upload, three runs | a weight of 979,000 to 1,135,000 a second, or 750,000 to 870,000 transfers/s | `-bench UploadBacklog -history-s3 -history-up "--accounts=4000000 --shards=64 --provers=2" -history-bench "--rate=100000 --duration=60s"` |
| Restore of 40 million accounts from S3, from a snapshot with 2.8 million later transfers | first payment after 15 s | `-bench UploadAndRestore -history-s3 -history-up "--accounts=40000000 --shards=64 --provers=2 --local-retention=20s" -history-bench "--rate=40000 --duration=130s"` |
| Restore from one node's directory alone, on 3 cores: 30 million transfers in 30,000 blocks; 1 million blocks of one transfer | 20 s and 665 MiB of live heap; 89 s and 161 MiB | In `./internal/tools/survivors`: `-bench RestoreFromOneNode` |
| An emptied orderer, with a window of about 8,500 blocks, six times at heights from 7,000 to 48,000 | complete after 0.5 to 0.8 s, with 15 to 16 MB each time | `-bench OrdererReplacement -history-up "--accounts=400000 --shards=64 --provers=2 --local-retention=30s" -history-bench "--rate=15000 --duration=200s"` |

An orderer votes before it has copied its window, which at 7 days has 155 million blocks. That size is not measured.

Three snapshots in one run on separate virtual machines: 3 nodes of 4 cores, 16 shards, 10 million accounts, 150,000 transfers/s, 0.2 s proofs, a skew of 0.99
and SeaweedFS as the location. A snapshot followed every 53 s, and took 4% of the nodes' CPU time on average.

| | Between snapshots | Upload, 12 s | Read-back, 15 s |
| --- | --- | --- | --- |
| Each second's p99: median, worst | 811 ms, 889 ms | 794 ms, 865 ms | 808 ms, 839 ms |
| Cores of all nodes | 3.5 | 4.0 | 3.7 |

An orderer's chain with a retention of 10 minutes at the peak takes 139 to 232 MB, from 63 million to 2 billion transfers (`go test ./internal/ordering/storage -run NONE -bench ChainWithExpiry`).

The read-back uses one connection, for about 76 bytes per transfer and the state. At 60 MB/s, that limits expiry to an estimated 500,000 transfers/s on average.
