# The upload at a national peak

## Problem

[The national peak](national-peak.md) had never run with a history location, because [the one uploader](continuous-upload.md#the-rate-of-one-uploader) was known to carry only 750,000 transfers a second.
The goal was a lag under 5 s at 1,000,000 a second, with room to catch up, and with no change to the location's format or to its single writer.

**The real limit was 450,000.** The old figure came from the backlog of a light load with 30% across shards, on one machine. That has no distance, and few credits in flight.

## The benchmark

`go test ./internal/history/uploader -run NONE -bench NationalPeak -benchtime 1x -cpu 8` runs the real service, writer and S3 client on a valid chain of 64 shards, with 98% of the transfers across shards, and credits that wait for three blocks.
Orderers and replicas are 70 ms away, behind one link of 500 MB/s. Each request to the store takes 30 ms and carries 60 MB/s. It takes seconds, and needs no provers. It leaves out the transport, the replicas' disks and the node's other work.
Its figures below are from 8 cores of a Xeon whose other cores were busy, for 12 million transfers.

## Where the time went

One step of 420,000 transfers took 920 ms, and did everything in sequence. The CPU times are from a profile, and the waits follow from the benchmark's delays.

| Phase | ms | Of which CPU |
| --- | --- | --- |
| List the entries, and read the bodies | 180 | 0 |
| Decode, hash and replay | 155 | 155 |
| Encode, hash and put five chunks at once | 130 | About 20 for each |
| **Encode, hash and put the chain state** | **390** | 65 |
| A page, the check of the previous manifest, and the manifest | 65 | 0 |

The chain state holds the credits in flight: 17 MB at this rate. It was stored after each 16 MiB of chunks, so in every step, through one connection. It took 42 bytes for each transfer, beside the 48 of the blocks.

**The limit.** Nothing is compressed, and a transfer with its credit is 48 bytes, or about 56 with a billion accounts. The bodies' link allows 10 million a second, and 16 connections to the store 13 million.
A transfer needs 800 ns of CPU time, about half of it in hashes: SHA-256 of the body, of the credits, of the chunk and for the signature of a request without TLS, and the request's MD5. So half of a node's 8 cores allow 5 million a second.

## Changes

| | Before | After |
| --- | --- | --- |
| Transfers a second of a backlog | 457,000 | 2,410,000 to 2,640,000, in four runs |
| Worst lag at 1,000,000 a second | 15.5 s after 12 s, and growing | 1.8 and 1.9 s |
| The same with a takeover | | 4.6 s |
| CPU time for each transfer | 1,030 ns | 790 to 870 ns |
| Bytes stored for each transfer | 91 | 54 to 56 |

Each row takes one change back, in two runs. All of them together gave 2,410,000 and 2,510,000 in those rounds.

| Change | Transfers a second without it | Its cost |
| --- | --- | --- |
| The limit of a step follows the rate, up to four times the old one, so that its round trips are shared | 1,540,000; 1,530,000 | Steps of up to 100 MB, but only where one takes under a second. A longer one would start a takeover |
| The next step is fetched during a write | 1,620,000; 1,610,000 | A second step in memory |
| Four goroutines decode blocks, and prepare their credits | 1,730,000; 1,650,000 | Bursts on up to half of the cores |
| A large chain state is written in the background, and a later manifest lists it | 1,910,000; 1,960,000 | The listed state is a step older |
| Its interval grows with the credits in flight, up to eight times | 2,350,000; 2,380,000, with twice the states' bytes and 7% more CPU time | A successor replays about 100 MB instead of 20 |

Chunks are also written during the replay of the next ones, on 16 connections instead of 8. That was not measured apart. No chunk is stored before its blocks have been replayed.

Two more changes come from reading the code, and the benchmark cannot show them:

- **Hedged bodies.** The router repeats a read at the next replica after a 25th of its timeout, which was 80 ms for bodies, and then avoids the first replica for all reads of that shard. A step's bodies take longer than that on most links.
  They would have crossed regions a second time, and sent the node's balance reads there too. `query.Options.WorkTime` now allows 500 ms, unless the replica is known to be impaired. The requested bodies stay limited to one old step.
- **The read-back** took one chunk at a time, or about 40 MB/s, which is less than the peak writes. It now takes four.

## With real processes

One run each, with three nodes, the orderers, the generator and SeaweedFS together on 10 cores, 64 shards, 96% across shards, sleeping proofs, and 20 ms and 60 MB/s for each request.
Both are `go test ./test/operations -run NONE -benchtime 1x -history-s3`, with `POLLARD_TEST_SLEEPING_PROOFS=1`.

| Benchmark | Result |
| --- | --- |
| `UploadBacklog`, of 400,000 a second for 20 s | A weight of 3,580,000 a second, or 1,830,000 transfers |
| `UploadAndRestore`, at 150,000 a second for 50 s, with 20 million accounts and a retention of 15 s, so with a snapshot in progress for most of the run | From final to uploaded: p50 1.0 s, worst 2.0 s |

## A snapshot took the location's link

Those runs suggested that a snapshot cannot delay the blocks, since the two share no queue. **On separate machines, with a billion accounts, the lag rose to 30 s within 80 s.** All 24 nodes wrote the first snapshot's 16 GB at once, into a store
that took about 200 MB/s, and the chunks got 0 to 40 MB/s. Each step then outlasted the 1.7 s after which other nodes try to take over, and up to seven did. Our slowed store had limited each request, and not their sum.

A snapshot of about 250 MB or more now exports four shards at a time. While the lag is 2.5 s or more, the uploader's requests for them also say `should_pause`, and those nodes start no further object.
A pause ends a second after the last such request, and after 30 s of every 40, so that a lasting lag does not stop snapshots and with them the expiry. Release 5 ignores the field, and a small snapshot runs as before.

`-history-s3-write-rate 14` gives all writes one link of 14 MB/s. These runs of `UploadAndRestore` had 8 nodes on 10 or 12 cores, 17 million accounts on 32 shards, a retention of 5 s, proofs of 100 iterations, and 100,000 transfers a second for 55 s, or 5 MB/s of blocks.

| From final to uploaded | p50 | Worst |
| --- | --- | --- |
| All shards at once, one run | 23.9 s | 46.6 s, and still 29 s at the end |
| Four, with pauses, two runs | 2.9 and 2.7 s | 10.3 and 6.4 s |

That link is harsher than the real one: the four objects in flight take 2.4 s of it, against 0.3 s. The run with 10.3 s had that peak at the snapshot's start, and stayed below 4 s from about its 20th second. The limit and the pause were not measured apart, and neither ran at full size.
In two earlier runs, one of each kind, the final restore failed, and its message was not kept. A restore refuses after a lag of 5 s has been noted above the location's height, which would explain both.

The cost is a slower snapshot: an estimated 9 minutes for a billion accounts at the peak, which is about their interval there. A restore replays from the snapshot's start, and a takeover starts it again.

| Option | Why not |
| --- | --- |
| Only the limit of four | Four connections can still fill a store's link |
| Only the pause | The 24 objects in flight are 400 MB, which take 2 s |
| A limit that adapts | It reacts only after a shard's export, which takes tens of seconds |
| Each node pauses by its own view of the lag | Most nodes read the manifest every 2 s, so their view is normally above the threshold for half of the time |

## Options that were not built

| Option | Why not |
| --- | --- |
| One stream of blocks for each group of shards | It changes the format and the fencing, and one uploader now has twice the peak |
| Compression | A third of each record is an ID, and the limit was not the bytes. It also changes the format |
| No replay | It is what keeps an invalid chain out of a location, and what yields the chain state |
| The manifest of one step beside the chunks of the next | It would hide about 90 ms of 600, and needs two versions of the writer's state |

## What remains

- A step still replays, waits for its last chunk and commits in sequence. That is the factor of two to the limit.
- A takeover at the peak has 1.7 s of silence, and then reads the chain state and the chunks after it. With 3 s proofs that state is about ten times as large, and the lag would pass 5 s. That is not measured.
- A manifest is the only sign of a live uploader. When the location is slow for everyone, other nodes still try to take over, and each attempt reads the chain state and writes one step for nothing. Telling a slow uploader from a slow location needs a new message.
- The uploader's node checks each expiry by reading the whole snapshot, which is 16 GB for a billion accounts, on 8 connections. That shares its link with the bodies, and was not run at that size.
- A snapshot is read back one shard at a time. Until that has ended, the next one does not start and nothing newer expires.

## Wrong guesses

- We expected the replay or the hashes to be the limit. The uploader used half a core, and waited for the rest of the time.
- We expected the longer interval between chain states to be the main gain. Once they are written in the background it saves bytes, and hardly any time.
- The first test of a stale prefetch passed without the fix, since the writer refuses such blocks and the next attempt succeeds. It now allows no error but the injected one.

## Tests

`TestNextStepIsFetchedDuringAWrite`, `TestPrefetchedBlocksSurviveFailuresAndConflicts`, `TestFetchLimitsTheRequestedWeight`, `TestStepWeightFollowsTheRate`, `TestLargeChainStateDoesNotDelayManifests`,
`TestLargeSnapshotExportsFewShardsAtATime`, `TestLargeSnapshotPausesWhileBlocksLag`, `TestWriterStoresNoChunkFromAnInvalidBlockOn`, `TestReadBackOverlapsChunksAndRepeatsOnlyADamagedOne` and `TestQueryIsNotHedgedDuringItsWorkTime`.
