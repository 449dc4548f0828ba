# Genesis and import

Figures are single runs of `pollard init` with 64 shards, on 32 cores with a load of about 16 from other work.

| Input | Wall time | CPU time | Peak memory |
| --- | --- | --- | --- |
| `--accounts 40000000` | 1.7 s | 4.5 s | 1.2 GB |
| `--accounts 400000000` | 6.6 s | 41.6 s | 10.3 GB |
| `--genesis`, 40 million rows with 36-byte references and region names (2.2 GB) | 52.4 s | 71.7 s | 5.7 GB |

**Uniform genesis writes no balances.** A node recomputes a shard's state from two numbers and checks its root. One state per
core is in memory, so the peak falls with the core count.

**Import holds every row in memory,** because regions are assigned largest first, and the input may be a pipe. Rows are
24-byte records in fixed chunks, with no pointers. Duplicates are found by sorting 256 partitions of (32 hash bits, row
index) in parallel and comparing the references of equal hashes: 8 bytes per row, and exact. A Go map of strings was not
built. Parsing and writing the account map were single-threaded at first. Memory grows with the
rows, so an import of 400 million, which was not run, would need about ten times as much.

**A region stays on one shard.** Splitting a large region would balance the shards, but make its payments cross them, which
is what the column is there to avoid.

**Spreadsheet variants.** Of 124 generated variants of two small files, one was silently misread: `north.` became a region
apart from `north`. Regions now ignore punctuation. A total row was refused only because the sum of its shard column
happened to be out of range; in range it would have doubled the supply. A row that is labelled total or sum, and whose
balance is the sum of the rows above it, is now refused.

## Importing in parallel

The import above spent 25 s parsing and 16 s writing the account map, each on one core. Its roofline is about 5 s: 1.9 s for the
file's SHA-256, which is serial, and then 2.9 s to write 2.5 GB at this disk's 860 MB/s, since nothing is written before every
row is checked.

The file is now cut into parts of 2 MiB at line breaks outside quotes, and `encoding/csv` parses each. One goroutine takes the
results in order and runs the checks that need earlier rows, so the first error and the account IDs are as before. The account
map is formatted in the same way, and had the same checksum in all three versions.

| Version, with 40 million rows (2.2 GB) | Wall time | CPU time | Peak memory |
| --- | --- | --- | --- |
| Serial, one run | 45.1 s | 67 s | 6.0 GiB |
| Parallel parsing and formatting | 10.6 s; 19.1 s beside a running cluster | 79–85 s | 5.8–6.2 GiB |
| **And writeback during formatting, and reads of 128 KiB** | 8.7, 9.1 s | 82–83 s | 6.4–6.5 GiB |

Reading takes 4 s of the 9, the account map 2 s, and the states and the final syncs 2.5 s.
