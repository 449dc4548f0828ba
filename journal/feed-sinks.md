# Sinks for PostgreSQL and Kafka

## Problem

Every consumer of the feed was hand-written, and had to get the cursor, fencing, restores and lost blocks right by itself.
The goals were 60,000 events/s into PostgreSQL and 500,000 into Kafka, each event once and in order for each account.

## Design

A destination has two calls. `Open` decides and fences every earlier session and returns the checkpoint; `Commit` stores events with the next one.
Every failure closes the session and starts again at `Open`, so a commit with an unknown outcome has no code of its own.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Two sinks | The checkpoint has an epoch, which each process raises once. One that reopens and finds a greater epoch exits | Exiting at Kafka's fencing error, which a transaction's timeout causes too. A lock for the process's life, which a paused process keeps |
| A sink that is paused inside `COPY` | `Open` terminates that backend | `statement_timeout`: PostgreSQL defers a cancellation while it waits for the client's data |
| Kafka's order | One record for each account of an event, keyed by it | A key of the payer alone puts a payee's credits and debits in different partitions. One partition allows one consumer |
| Kafka's checkpoint | A compacted topic. `Open` commits a marker and reads up to it | A group's offset expires. Reading to the end offset can hang if that is a transaction marker which compaction has removed |
| Added partitions | The checkpoint keeps the first count | The current count would move accounts between partitions |
| What a restore has lost | The checkpoint has the last event's height beside the cursor. A binary search with `GetChain` and the old generation finds the shared height | The cursor alone stops a sink that has lost only blocks without events |
| Continuing | `--accept-loss NAME`, where the name has the generation or shard, and the height | `--rewind-to HEIGHT` would repeat events at every restart if it stayed in a service's definition |
| An account's entries | The function `pollard_entries`, which the test compares with the statements | A table of entries has two or more further rows for each event |

## Speed

On a 32-core AMD EPYC, with PostgreSQL 15 at its defaults, fsync included, on a Unix socket, and three `kfake` brokers with 6 partitions. Each cell has all three runs, in thousands of events/s.
`go test ./internal/tools/sink/... -run '^$' -bench Commit` commits batches of 32,768 payments among a million accounts, a fifth of them to ten merchants. The variants were temporary edits.

**PostgreSQL**, 20 batches. One backend does all the work, so the goal allows it 16.7 µs a row. Its floor is the heap and the primary key, 4.5 µs. The sink's encoding takes 3.7 µs, on another core.

| Variant | Rate | Median for a row |
| --- | --- | --- |
| A pipeline of prepared `INSERT`s, all indexes | 23, 25, 26 | 40 µs |
| Binary `COPY`, only the primary key | 218, 222, 273 | 4.5 µs |
| With all indexes but the B-trees of accounts | 113, 156, 166 | 6.4 µs |
| **With all indexes** | 56, 59, 73 | 17 µs |

The indexes of payer and payee cost 10.6 µs, and keep the sink at or just below its goal. They stay, since an account's history is the table's main use: it takes 2.4 ms among 2 million rows.
A row has 134 bytes, and 142 more in indexes. The guess that the default 128 MB of buffers was the cause was wrong: on 4 busy cores, 2 GB and a larger WAL changed 50, 60, 65 to 55, 65, 65.
Several connections would need two-phase commit, which PostgreSQL disables by default.

**Kafka**, 40 batches. A payment makes two records. By a profile, an event takes 1.3 µs to encode, 0.6 to enqueue and 1.8 to batch and compress. The goal allows 2 µs, and only the enqueueing
must be serial, which gives a floor of 0.6 µs.

| Variant | Rate |
| --- | --- |
| JSON, snappy, encoded by one goroutine | 346, 404, 414 |
| **The same, with a goroutine for each 2,048 events** | 562, 570, 737 |
| Protobuf instead of JSON | 502, 560, 682 |
| No compression | 187, 272, 318 |
| lz4 | 295, 428, 544 |
| zstd | 225, 284, 285 |

Protobuf gains nothing once the encoding is parallel, so the values are JSON, which every consumer reads.

**End to end, both goals are missed.** `pollard bench --rate 200000 --duration 10s --skew 0.99` filled a local cluster of 4 shards and a million accounts, and then a new sink copied those 2 million events.
The time includes its start. The host was contended: in runs of about 60 s, the 32 cores waited 75 to 151 s for it in total.

| Sink | Rate | The sink's CPU time for an event | Peak memory |
| --- | --- | --- | --- |
| PostgreSQL | 43, 54, 57 | 7 to 8 µs | 240 MB |
| Kafka | 325, 373, 422 | 9 to 10 µs | 380 MB |

Whether the feed's single stream or the sink limits the Kafka figure is not known.

## Cost

The binary grew from 61.2 to 73.3 MB. One build with an empty cache took 420 s of CPU time instead of 357, and 41 s instead of 38 on 32 cores.

## What failed

- Events without an account first went to every partition, like `KIND_LOST_BLOCKS`. The test with every kind of operation showed that `KIND_RESERVE_REFERENCE` has no account either, and so arrived six times.
  Each event now has exactly one record under its payer, even if that is 0.
- The lag first took two empty responses in a row as proof of having caught up. But each stream starts with an empty response, so a feed that fails at an unreadable block would have had no lag. It now compares the cursor with the ledger's height.
- `pollard_entries` first listed a sweep that had paid 0, which no statement has. The comparison with the statements found it in one of its random workloads.
- franz-go resends a commit whose connection has broken. Before Kafka 4 (KIP-890) all transactions of a producer share its epoch, so the delayed first request could commit the next
  transaction's events without their checkpoint. With `kfake` as Kafka 3.7, 10 of 10 runs repeated events. Requiring Kafka 4 would exclude older brokers; the sink now never resends a commit, and opens a new session.
- A deleted topic was first recognised by its partition count, which a broker's automatic creation restores. The checkpoint now has the topic's ID.
- Unqualified names follow the whole `search_path`. A sink took over the tables of a later schema, and `pollard_entries` read the table of its caller's schema.
- A read-only copy looked like a restore, so the sink offered to withdraw events that the live ledger still had.
- Neither Debian nor conda-forge has a Kafka broker, so all tests and figures use `kfake`, which keeps records in memory and replicates nothing.
