# Reading a shard's old history from the location

## Problem

Archiving freed the log and kept the indexes: 33 bytes per transfer and replica, 47 TB a year at 15,000/s. What it freed became unreadable. The goals
were a flat local disk, the same answers as before, a receipt in 200 ms and a statement page in 1 s at 20 ms per request, and no new payment that waits
for the location.

A snapshot follows about as many transfers as there are accounts, so a shard has 11,750 of them after a year. Each brings one table per index. The question
is which of them a lookup must read.

## Options for finding the table

Only the last one was built. The figures for the others are estimates.

| Option | Requests after a year | Why not |
| --- | --- | --- |
| Key ranges, as for local tables | 2 for a receipt, without refunds | Every table has nearly the whole range of accounts, so a dormant account's statement reads all 11,750. One refund of an old payment widens an ID table's range back to that payment |
| Keep late entries local, like future-dated ones | 2 for a receipt | Refunds of 1% of the payments already cost the whole budget of 0.2 bytes. It does nothing for accounts |
| Merge tables in the location | About 60, in one round | Nothing there is ever deleted, so each level is another copy: four times the index. The top merge is 80 GB per shard |
| Per account, a pointer to the last snapshot that wrote it | 2 per step backwards | It serves neither ascending scans nor search terms nor IDs |
| **Summaries** | 2 per level, 4 levels | |

A summary lists, for each bucket of keys, which of 16 spans have it. It is an ordinary table whose values are bitmaps, so the page format and the merger
serve it unchanged. Accounts and 256 ms of ID time repeat from span to span, so summaries stay small: the location took 76.47 bytes per transfer with none
and 76.44 with ten. Search terms do not repeat, which is why a summary's input has a limit.

## Decisions

- **The rule for IDs is by key, not by table.** The design kept a future-dated ID local. With a client whose clock is two minutes ahead, that is every ID,
  for ever. Instead the location has all entries, and an entry may leave the disk once both its block and its own time are cold. Random IDs have the top
  bit set and so never qualify; they needed no code of their own. A table with such entries is rewritten together with its smaller predecessors, or each would stay as a
  mapping.
- **An exported ID entry has the height in place of the record's checksum.** The location verifies whole bodies, and the height saves the lookup of the
  block in the other index: up to five requests.
- **The chunk index is in the span's descriptor**, with chunks of 64 KiB. The local format's fences would have cost a request of 500 KB, or a binary search of requests.
- **The cold boundary never passes the local snapshot**, whose entry moved into the manifest. A node then starts during an outage.
- **Every read runs on local files first**, and again in other slots only if that fails. Classifying a read in advance would have duplicated the store's logic,
  and is impossible for a descending statement, which needs the location only if the window does not fill the page.
- **A past export starts from the next exported state** and undoes one span. From the current state it would have read every later table.

## What was nearly wrong

- Formats 1 and 2 index refunds differently, and each replica changed format at its own block. A reader could thus see new-style entries from the exporter
  followed by old-style entries of its own, while the code assumed that old-style ones are always older. It would have missed the newest refund and allowed too
  much. It now takes the larger total of both styles. `TestPaymentTotalsSpanColdBoundary` covers it.
- A statement listed 128 blocks whatever the page's size, so a page of recent entries needed the location. The list now has the page's size and range, and its
  error counts only once the page reaches it. `FindNumber`'s exponential search likewise overshot into cold blocks.
- The duplicate check went from 96 ns to 138–153 ns, with no cold data at all. A goroutine captured a pointer from the search, which moved the search's buffers to the
  heap. It is 98–113 ns again, against 86–102.
- The first long run showed a heap that rose from 104 to 251 MiB. That was the cache filling up to its 128 MiB. With a cache of 4 MiB it stays at 105 to 110 MiB.

## Results

The last section has the figures. Prefetching 128 blocks at once instead of 64, one round for a page of 100, took the slowest wallet page from 770 to 587 ms
at 200 million transfers, and from 1,082 to 985 ms at a year's depth.

With an empty cache, a receipt at a year's depth took 206 ms: ten requests in sequence, of which five found the entry and five the block.

| Option | Requests in sequence | |
| --- | --- | --- |
| Count the manifest as loaded, as it is on a node | 9, and 11 with a real year's block pages | It would only have changed the benchmark |
| An exported entry names the block's object and offset | 6 | A new format, and a chunk that is written again after damage would break the reference |
| **Walk the block pages by the ID's own time, beside the index** | 7, for up to five levels of pages | 145 ms, at most 166 |

A payment is ordered about half a second after its ID's time, and the lowest page covers 32 s, so about 2% of the guesses miss one page. A wrong clock only loses the overlap.

A scan starts with a few concurrent requests and doubles them in each round. At a year's depth, median and maximum in ms, one run:

| First and largest width | Wallet's page | Merchant's page |
| --- | --- | --- |
| 4, 64 | 858, 1,028 | 741, 778 |
| 4, 128 | 807, 947 | 748, 812 |
| **16, 128** | 707, 919 | 646, 675 |
| 32, 128 | 659, 833 | 649, 698 |

A past balance needs one entry and pays for the whole first round, which is why 32 was not taken.

## Measured cold reads and disk space

Time of a cold read on the replica, with 20 ms per request and an empty cache; median and maximum of about 20 reads, each compared
with its earlier answer. The method is below.

| | 200 million transfers, 160 snapshots | 11,750 small snapshots, as many as in a year |
| --- | --- | --- |
| Receipt | 104 ms, 105 ms | 148 ms, 170 ms |
| A wallet's statement page of 100 entries | 485 ms, 536 ms | 707 ms, 919 ms |
| A merchant's page | 460 ms, 475 ms | 646 ms, 675 ms |
| Balance | 273 ms, 278 ms | 401 ms, 439 ms |
| Evidence of an operation | 167 ms, 168 ms | 253 ms, 274 ms |

A real year has two more levels of block pages than the second column. A receipt reads them beside the index, and a statement after it.
Refunds add one request per level of spans. The upper levels of both are few objects, which stay in the cache of a node that serves cold reads.

### Disk space

For a plain transfer, at 40 million accounts, 64 shards and 30% cross-shard:

| | Per transfer and replica | Per day at 60,000 transfers/s, 3 replicas |
| --- | --- | --- |
| Block log | 40 bytes | 620 GB |
| Indexes | 44 bytes; about 53 with random IDs | 680 GB; 820 GB |
| Total | 84 bytes; about 93 with random IDs | 1.3 TB; 1.4 TB |

A reference adds its length, twice if the transfer crosses shards, and an index entry for each party. A block adds about 450 bytes. A snapshot
takes 16 bytes per short account. Without a location all of this stays.

With a location, only the window stays. A segment or table goes when its newest block is cold, which adds at most 32 MiB and about
1 GB per index to each replica.

`BenchmarkLongHistory` in test/longhistory runs two shards of 625,000 accounts, with blocks of 1,000 transfers, 30% cross-shard, a
directory as the location and a window of 3.75 million transfers. It has real stores, and no network or proofs. Averages over eight snapshots,
on a shared 32-core EPYC virtual machine:

| Transfers in all | 20 million | 100 million | 200 million |
| --- | --- | --- | --- |
| Disk per replica | 183 MB | 179 MB | 200 MB |
| Files and mappings per replica | 15, 12 | 13, 10 | 13, 9 |
| Open files of the process | 12 | 12 | 12 |
| Heap of the process, with a cache of 4 MiB | 364 MiB | 377 MiB | 389 MiB |

The disk varies with the ends of segments and tables, and the heap between 364 and 389 MiB. A line through ten such points rises by 0.04 bytes per transfer, or 0.08 per
transfer of the replica's own shard. The location took 76 bytes per transfer, or 95 with random IDs.

A year at an average of 15,000 transfers/s has 473 billion. Extrapolated from the figures above, with 7 days of retention:

| | Time-ordered IDs | Random IDs |
| --- | --- | --- |
| Disks of all nodes, 3 replicas | 2.3 TB | 2.5 TB, and 34 TB more each year |
| Page cache that the duplicate check needs | None | 3 bytes per transfer and replica: 4 TB more each year |
| Location | 40 TB a year | 49 TB a year |
| A shard's part of a restore | Under a second | 50 minutes more each year |

**Random IDs** keep their ID entries on the local disks for ever, at 24 bytes per transfer and replica, and a restore downloads them, at
0.4 s per million transfers of a shard. Use UUIDv7, as the SDK does. The entry of an ID that is dated in the future stays until that date is cold.
