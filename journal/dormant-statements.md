# A dormant account's statement as the index grows

**Problem.** A statement page ends when it is full, so an active account's reads only the newest tables of the history index. A dormant account's must prove that each table lacks it, and
every table has nearly the whole range of accounts. Merges stop at 64 million entries, so a shard of the national target keeps about 400 tables for 7 days. Each costs a search of its fences and
one page that nothing else reads, and so a read of the disk. Three quarters of the accounts are dormant.

| Option | Verdict |
| --- | --- |
| One more level of merges | An eighth of the tables, but every entry is written once more, a merge needs 6 GB of free space, and expiry gets coarser |
| The ID tables' Bloom filter | 2.3 bytes for each entry, so 41 GB for a shard: the probe would read the disk instead of the page |
| Each account's last block, in memory | Finds the newest entry at once, but not the absence of older ones, and adds a quarter to the 16 bytes of an account |
| **A bitmap of the accounts in each large table** | Chosen. Account indexes are dense, so it is exact at one bit each: 2 MB for a table of 700 MB. It needs no memory but page cache |
| Bitmaps of groups of tables as well | Not built. It would save most of the remaining 74 µs, which are 5% of a statement page |

The others were compared on paper. A table gets a bitmap only if that takes at most half a byte for each entry, so only the two or three lowest levels of merges, of at most seven tables each, lack one. Tables without a local value have none,
which keeps those of cluster version 4 readable by the previous release. The location's tables are unchanged, since [their summaries](cold-history.md) do the same.

**Measurements.** `BenchmarkDormantKey` scans for a key without entries, in tables of 230,000 entries for 625,000 accounts. One run on one core of a shared EPYC virtual machine. For the right half, an
uncommitted variant evicted the tables' pages, but not their fences and bitmaps, before each of five scans.

| Tables | All cached: before | With bitmaps | Pages evicted: before | With bitmaps |
| --- | --- | --- | --- | --- |
| 4 | 1.1 µs | 0.2 µs | 2.0 ms | 0.02 ms |
| 40 | 26 µs | 1.9 µs | 18 ms | 0.05 ms |
| 400 | 315 µs | 74 µs | 272 ms | 0.76 ms |

So the cost is still one cache miss for each table, but no longer a read of the disk. A week's bitmaps take 800 MB of page cache for each shard of 15.6 million accounts. A week's real index was not built.

**Not covered.** A search by reference or external ID has hashed keys, and still reads a page of every table in its range of heights.
