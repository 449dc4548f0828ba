# The ID index and the account history: Pebble against log-structured runs

## Problem

Every replica indexes every transfer: 1.3 ID entries (30% also arrive as credits) and up to 2 history entries.
The leader looks up every new ID. The first estimate for Pebble was 37 µs per transfer and replica, against a
budget of 30 µs for the whole cluster. The goal was about 1 µs, with random IDs within 25% of UUIDv7.

## Method

`BenchmarkReplica` in internal/shard/store: one replica on a real disk, with fsync, 625,000 accounts, uniform payers,
skewed payees, 30% cross-shard, blocks of 4,000 transfers. "Write" is all CPU of the process, kernel included:
log, decoding, execution, both indexes, flushes, merges and snapshots. "Miss" is the duplicate check. The
machine was a 32-core EPYC virtual machine with other work on it (load average 13 to 50), so the versions in
one table ran interleaved, three times each. All files were in the page cache.

## Options

1. **Pebble** (commit 900df84, build tag `pebbleindex`; removed in 8b20466): the same entries behind the same
   interface, no WAL, one sorted batch per block, 8 MiB memtables, a 128 MiB cache, Bloom filters, `SeekPrefixGE`.
   It flushed whenever the runs would, which the restart time requires. It was built only far enough to measure:
   checkpoints did not cover it.
2. **Runs** (commit d98b2f7). Entries are fixed-size, arrive in block order and never change. So the memtable is
   an array with a hash table and is sorted once, a merge compares one integer, and there are no tombstones.

4 million transfers, in µs:

| | Pebble | Runs |
| --- | --- | --- |
| Write, UUIDv7 | 22.8, 22.9, 23.1 | 2.54, 2.95, 2.63 |
| Write, random IDs | 35.5, 37.6, 32.9 | 2.56, 3.02, 2.73 |
| Miss, UUIDv7 | 3.4, 2.8, 2.3 | 0.11, 0.13, 0.13 |
| Miss, random IDs | 7.5, 8.0, 6.9 | 0.52, 0.58, 0.54 |
| Recent receipt | 56, 29, 29 | 3.7, 4.5, 4.0 |
| Balance at a random old block | 32, 42, 44 | 3.4, 4.2, 2.7 |
| Bytes on disk per transfer | 127 | 72 |

One Pebble run with random IDs printed no result; the third figure is a later repeat. Runs won everywhere. They
also start no goroutine, so the simulation stays deterministic, and hold no file descriptor.

## Decisions within the runs

- **Fingerprints, not keys.** A key has 24 bytes and a fingerprint 8. A match is confirmed against the record in
  the log, whose offset and checksum are in the entry, so a hit reads at most 2 KiB. If that record is archived,
  the ID is not executed. A new UUIDv7 meets that by accident only if it carries an archived time, with a
  probability of about n / 2^32 for the shard's n IDs of the same 256 ms.
- **A checksum in each 64-byte filter block**, verified on each probe. One flipped filter bit would pay twice.
  Verifying a whole filter at start would make start time and memory grow with history.
- **Values before a block, not after.** No read then needs the genesis, and a recent height needs only the
  memtable.

## Each change by itself

4 million transfers, in ns. Steps 0 to 3 were one series, and 3 to 5 another.

| Step | Write, UUIDv7 | Write, random | Miss, random |
| --- | --- | --- | --- |
| 0. First version (79892ce) | 3695, 3762, 3192 | 3348, 3401, 3031 | 1074, 1033, 995 |
| 1. Prefetch a block's accounts | 3284, 3285, 2756 | 3080, 3141, 2754 | 1085, 1066, 1023 |
| 2. Align filter blocks; one bit per word | 3208, 3247, 2907 | 2707, 3149, 2852 | 519, 571, 549 |
| 3. Merge 8 runs, not 4, unless keys are hashed | 2541, 2953, 2633 | 2564, 3016, 2734 | 516, 579, 542 |
| 3. again | 2638, 2654, 2522 | 2691, 2769, 2593 | 559, 614, 508 |
| 4. Pooled memtable chunks and buffers; job slots | 2430, 2363, 2259 | 2407, 2316, 2285 | 539, 501, 515 |
| 5. Memtables twice as large (d53dfd5) | 2065, 2262, 1994 | 2190, 2265, 2206 | 539, 498, 498 |

Step 4 followed a profile of 4-core nodes at 350,000 transfers/s, where new memtables were 14% of all allocation.
The effect of the job slots on latency was not measured by itself.

## Wrong guesses

- Index upkeep would dominate. In the first profile plain execution was the largest part, 1.1 µs, nearly all
  cache misses. A dependent load from an 8 MiB array takes 150 ns on this machine; overlapped loads take 3 ns.
- Huge pages would fix that. They gave 125 to 149 ns at 8 MiB, and helped only at 512 MiB (240 against 355 to 420).
- A filter probe cost one cache miss. The filter began at an odd offset of the file, so it cost two.

## Result

16 million transfers, one shard's share of a billion, at commit d53dfd5; the range of three runs:

| | UUIDv7 | Random IDs | Blocks of 250 | 6.25 million accounts |
| --- | --- | --- | --- | --- |
| Write, µs | 2.03–2.28 | 2.00–2.21 | 4.04–4.20 | 2.34–2.52 |
| Miss, µs | 0.14–0.15 | 0.67–0.71 | 0.19–0.20 | 0.14–0.15 |
| Recent receipt, µs | 3.2–5.8 | 3.2–4.7 | 4.5–11.0 | 2.5–5.8 |
| Old receipt, µs | 21–24 | 22–25 | 23–29 | 20–25 |
| Recent balance, µs | 0.4–0.8 | 0.3–0.5 | 0.4–0.5 | 0.4–0.6 |
| Old balance, µs | 2.8–3.5 | 1.8–3.1 | 2.3–2.7 | 3.9–9.9 |
| `Commit` on the loop, p99, ms | 8.3–8.7 | 7.9–8.4 | 0.8–0.9 | 8.8–10.1 |
| `Commit` on the loop, maximum, ms | 21–30 | 17–24 | 9–15 | 16–32 |
| `Open`, ms | 47–295 | 78–245 | 60–262 | 84–2020 |
| Heap, MiB | 13–20 | 15–23 | 13–19 | 101–105 |
| Disk, bytes per transfer | 71 | 75 | 73 | 78 |

The load average reached 65 on 32 cores during this series, so its wall times include waiting for a core. Random
IDs cost the leader's store 20 to 24% more, and the other replicas nothing.

**The goal of 1 µs is missed.** The profile is flat. At step 3 it had, per transfer: execution and prefetch 0.56 µs
and decoding 0.25 (both run twice, see [snapshots](block-log-and-snapshots.md)), flushes 0.52, merges 0.41, the log
0.21, ID entries 0.13 and memtable inserts 0.12. Small blocks add their fsync. Next to try: prefetch a few dozen
operations ahead instead of a whole block, decode into reused slices, and skip merges of runs with disjoint keys.

## Random IDs with a cold page cache

`BenchmarkColdReplica` with `-cpu 4` and blocks of 4,000 transfers, at a load average of 50 to 100. It closes the
store, evicts its files with `posix_fadvise`, reopens it, and stores one block and then 400,000 transfers. The disk is
virtual, with 8 MiB of readahead, and its host may cache it. The second column has three runs, the others one.

| Accounts, stored transfers | 625,000, 1 million | 625,000, 16 million | 6,250,000, 1 million | 6,250,000, 16 million |
| --- | --- | --- | --- | --- |
| `Open`, cached, ms | 142 | 86–209 | 472 | 187 |
| `Open`, cold, ms | 175 | 67–266 | 378 | 195 |
| Heap after `Open`, MiB | 11 | 12–17 | 101 | 97 |
| First block's duplicate check, cached, ms | 3 | 4–18 | 2 | 6 |
| First block's duplicate check, cold, ms | 47 | 276–346 | 31 | 344 |
| Read from the device for that block, MiB | 33 | 284–329 | 30 | 320 |
| Later checks, cached, µs per transfer | 0.45 | 1.03–1.42 | 0.27 | 1.03 |
| Later checks, cold, µs | 0.44 | 1.14–1.52 | 0.42 | 1.14 |
| Write CPU, cached, µs | 1.57 | 1.39, 2.48, 8.35 | 1.15 | 1.58 |
| Write CPU, cold, µs | 1.48 | 1.51, 2.37, 10.45 | 1.27 | 8.76 |
| Write CPU over the whole history, µs | 1.54 | 2.07–2.09 | 1.44 | 2.28 |

`Open` and the heap do not grow with the history. A cold cache costs one stall of the leader's loop, in which the
first block loads every filter, and readahead about five times as much again. That stall does grow with the history.
Filters that do not fit in memory at all were not measured.

The first runs suggested that cold writes cost 9 to 10 µs. That was wrong: near 16.5 million transfers the whole ID
index merges into one run of 21.7 million entries, and the cold phase ran second. With the order reversed, that merge
and its 8.35 µs fell into the cached phase. Four such runs exceed `maxRunEntries`, so they are never merged: with
random IDs, each further 17 million transfers of a shard add one filter probe to every duplicate check.

## Random IDs on a long history

Three changes followed from the section above.

**Merges write parts.** A merge of hashed keys may now take 512 million entries, and writes files of at most 64 million, so its
memory stays bounded. The parts have disjoint key ranges, and a lookup probes one of them. A part needs another mapping from keys
to filter blocks, so the first one raises the manifest's version. The largest merge now covers about 175 million transfers of a
shard; each further such amount still adds a probe.

**Probes of all runs overlap.** A shard gets only a few keys of a request, so prefetching within one run overlapped little.

`BenchmarkReplica` with requests of 16 keys and files in memory, one run each, old and new at the same time, with flushes at 192K
entries. Times are averages over the whole history.

| Transfers | 1 million | 16 million | 80 million |
| --- | --- | --- | --- |
| Duplicate check, before; after, ns | 361; 362 | 720; 584 | 1,336; 972 |
| Write CPU, before; after, ns | 1,510; 1,314 | 1,842; 1,445 | 1,860; 1,676 |
| Heap after, MiB | 20 | 13 | 16 |
| `Open` after, ms | 215 | 109 | 688 |

The last column ran at the lowest priority with a load average of up to 74, which inflates its wall times: one `Commit` took a
second. The gain in write CPU is mostly that of the new snapshots. The check is logarithmic, not constant.

**No readahead in an ID run's pages, and filters are prefetched after `Open`.** Each false positive had read 8 MiB.
`BenchmarkColdReplica`, 16 million transfers, three runs each:

| Cold page cache | Before | After |
| --- | --- | --- |
| First block's check, ms | 302–431 | 66–78 |
| Read from the device, MiB | 244–301 | 51–52 |
| Next 400,000 checks, µs each | 1.5–2.2 | 6.6–7.3 |

The last row is the price: each false positive now reads its own page, until all are cached. Many short waits hurt a shard less
than one long one, and an index that is larger than memory no longer evicts megabytes for each.
