# A statement page reads only its own records

## Problem

A shopper's 100 entries lie in 100 blocks. The history index listed those blocks, and the replica read and decoded each of them whole: 240,000 records for 100 entries. For each
credit, the gateway then asked the orderers when its height was ordered. A page took 9.5 ms of CPU, and three nodes saturated at 200 pages a second. Wallet apps show such a page on their first screen.

The floor for one entry is one `pread` (0.7 µs in a profile), one index lookup (0.5 µs) and its encoding, so about 0.25 ms for a page. That assumes the page cache. From a disk, each entry is one random read.

## Finding the record

| Option | Cost for each transfer and replica | Reads for an entry | Result |
| --- | --- | --- | --- |
| Keep decoding blocks | None | A whole block | 12.3 ms for a page in the replica |
| An index entry of its own for each party of each payment | Two more entries to sort and merge. A prototype measured 0.4 µs | 1 | Rejected for that cost, although it also serves accounts with several records in a block |
| Whole entries in the index, with ID, counterparty and amount | About 50 bytes, calculated | None; the best from a cold disk | Not built: 70% more disk, and references have no fixed size |
| A hash directory in the log after each body | About 18 bytes, and no merges | 2 or 3 | Not built. The index is mapped, but a replica has too many log segments to map, so each further read is a system call |
| An offset in the account's entry, and checksums of 2 KiB chunks | About 6 bytes | 1 | Not built. The commit would need the body's bytes, which a replay does not always have, and a second kind of checksum |
| **The record's offset and checksum in the entry that the account already has** | 11.5 bytes and about 0.15 µs | 1 | Chosen |

That entry's two values are the account before the block, so entries got a third, *local* value. A page of a table stores its column only if one value is not 0. Only blocks of format 5 have such values, so the previous
release still reads the tables until `finish-upgrade`. An export clears them: the location's tables stay the same on every replica, and do not grow. A cold block is fetched whole in any case.

The checksum has 32 bits, like that of the ID index. Checking the amount against the change of the balance would have allowed a shorter one, but says nothing about the ID or the counterparty.

At first an account with several records in one block got no locator, and that block was decoded whole. In a run on 32,000 accounts, about a tenth of a page's blocks were such, and they took more time than all the others.
So up to 11 further records now get local entries of their own. Beyond that the block is still decoded, into reused memory: a busy merchant gets many entries from it, and would otherwise add an index entry for each payment.

## Finding the time of a credit

| Option | Result |
| --- | --- |
| A table of all heights in the node's memory | Rejected. 32 MiB cover 4.5 hours of 64 shards. A benchmark would always hit it, and a real statement, which spans weeks, would not |
| The same on disk | Not built: a file with its own checksums, retention, repair and gaps |
| The time in the inbox hash and the body | Not built. It would also serve cold blocks, but changes the chain, the proof and the audit for a read's sake |
| One request to the orderers for all of a page's heights | Not built. The five orderers would read a record for every credit on every screen |
| **A local index entry for each consumed segment** | Chosen. A credit's locator needs its segment's height anyway. The node remembers the last 16,384 heights, which is enough for the commit |

A replica lacks the times of blocks that it committed while catching up, or replayed after a restart. For those and for cold blocks the gateway still asks the orderers or the location.

## Measurements

`BenchmarkShopperStatement`: one shard of 625,000 accounts, 1,000 blocks of weight 2,400, real files in the page cache, on 3 cores of a shared machine. One run each.

| Change | Newest first | Oldest first |
| --- | --- | --- |
| Before | 12,285 µs, 27 MB allocated | 16,009 µs |
| Locators, with one open file for a series of reads | 237 µs, 29 KB | 774 µs |
| The same for the credits that later blocks consumed | 253 µs | 267 µs |

I had overlooked the last row. A page that ends below the tip needs the credits that were ordered but not consumed at its height, and still decoded two or three later blocks for them.

`BenchmarkReplica` with blocks of 1,150 transfers, alternately:

| | Before | After |
| --- | --- | --- |
| CPU for a transfer, ns | 1,034; 938; 1,245 | 1,299; 1,297; 1,223 |
| Disk for a transfer, bytes | 71.5; 71.5; 72.5 | 83.4; 82.1; 83.4 |

The gateway now builds a page with three allocations instead of three for each entry. It derives the summary from the last entry, where it had made a second query.

Through the API a page of 100 entries costs [about 0.55 ms](other-calls.md), against a goal of 0.4. We have not run 20,000 pages a second.
