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

**PostgreSQL**, 20 batches. At first one backend did all the work, so the goal allows it 16.7 µs a row. Its floor is the heap and the primary key, 4.5 µs. The sink's encoding takes 3.7 µs, on another core.

| Variant | Rate | Median for a row |
| --- | --- | --- |
| A pipeline of prepared `INSERT`s, all indexes | 23, 25, 26 | 40 µs |
| Binary `COPY`, only the primary key | 218, 222, 273 | 4.5 µs |
| With all indexes but the B-trees of accounts | 113, 156, 166 | 6.4 µs |
| **With all indexes** | 56, 59, 73 | 17 µs |

The indexes of payer and payee cost 10.6 µs, and keep the sink at or just below its goal. They stay, since an account's history is the table's main use: it takes 2.4 ms among 2 million rows.
A row has 134 bytes, and 142 more in indexes. The guess that the default 128 MB of buffers was the cause was wrong: on 4 busy cores, 2 GB and a larger WAL changed 50, 60, 65 to 55, 65, 65.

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

**End to end, that first version missed both goals.** `pollard bench --rate 200000 --duration 10s --skew 0.99` filled a local cluster of 4 shards and a million accounts, and then a new sink copied those 2 million events.
The time includes its start. The host was contended: in runs of about 60 s, the 32 cores waited 75 to 151 s for it in total.

| Sink | Rate | The sink's CPU time for an event | Peak memory |
| --- | --- | --- | --- |
| PostgreSQL | 43, 54, 57 | 7 to 8 µs | 240 MB |
| Kafka | 325, 373, 422 | 9 to 10 µs | 380 MB |

### Tuning

The next figures are from 7 cores of a busy machine, where the same work took up to twice the CPU time from one minute to the next. Variants ran in turn or side by side.
`go test ./test/operations -run '^$' -bench Sinks -benchtime 1x` measures end to end.

**PostgreSQL's indexes.** One backend copied prepared files of 32,768 rows. A third of its time is the descent of B-trees, mostly comparisons on pages that are not in the CPU's cache.
It was on the CPU for over 90% of a typical run, so larger batches, or more overlap with reading and encoding, have little to gain.
The cells have its CPU time for a row in each successive million rows, and a semicolon separates runs.

| Indexes of accounts | µs for a row | `pollard_entries`: a shopper; a merchant with 70,000 rows | Verdict |
| --- | --- | --- | --- |
| **`(account, height)`** | 17, 18, 22; 12, 13, 17; 11, 15, 24 | 0.5–1.5 ms; 350–550 ms | Kept |
| `(account)`, deduplicated | 16, 16, 16; 10, 12, 18 | 0.4–1.2 ms; 400–800 ms | 28% less index, and faster once the wider ones outgrow the buffers. But a merchant's recent entries take 40–50 ms instead of 5–17, and a smaller merchant's 9–30 ms instead of 0.5–1.7 |
| The same, with each batch sorted by payer | 11, 14, 20, and with batches of 262,144: 12, 18, 23 | | Slower than the unsorted 10, 12, 18 beside it |
| One GIN index of an array of all accounts, 4 MB pending list | 15, 15, 13 | 0.7–1.5 ms; 470–590 ms | `WHERE from_account = 5` has no index |
| The same, 64 MB | 9, 19, 7 | 83–138 ms; 620–1,010 ms | Every query scans the list |
| `btree_gin` of both columns, 4 MB | 10, 10, 11 | 1.3 ms; 260–390 ms | An extension, and in PostgreSQL 15 `= 5` scans the table unless it is `5::bigint` |
| The same, 16 MB | 11, 11, 9 | 10 ms; 300–380 ms | The same |
| None | 6, 4, 4 | 500–750 ms for both | The floor |

Every cheaper index slows a query that users write, and the best gains about a third. So the schema is unchanged.

**Several connections.** The guess that they need two-phase commit was wrong. The runner passes the checkpoint after each response, and the destination splits a batch there into up to four transactions.
They insert concurrently. Each then waits for its predecessor's commit, updates the checkpoint and commits, so every state is a prefix of the feed with its checkpoint.

- Each first locks both tables and checks its session, and `Open` takes a conflicting lock. A fenced sink would otherwise violate the primary key, which is a permanent error.
- A part starts once its predecessor has its locks. A pooler or a queued `CREATE INDEX` could otherwise make an earlier part wait for a later one.
- With a trigger on the table the parts run one after another, since it may depend on the order.

| End to end, a million events | Rate | The sink's CPU time for an event |
| --- | --- | --- |
| One connection | 64, 65, 69 | 5.9–6.6 µs |
| **Four** | 112, 116, 140 | 4.9–6.2 µs |
| Four, with batches of 65,536 (one run) | 128 | 5.7 µs |

**The rate falls as the table grows,** once the indexes exceed `shared_buffers`. These are the rates of each successive million rows, with uniform payers. Larger tables were not measured.

| | Rate |
| --- | --- |
| One backend, 128 MB of buffers, two runs | 46, 43, 38, 32, 35, 42; 75, 48, 73, 74, 38, 35 |
| One backend, 2 GB | 67, 71, 66, 64, 69, 78 |
| Four, 128 MB, `BenchmarkCommit` | 126, 126, 111, 114, 93, 87 |

So the buffers do matter: the first test of them had only 655,000 rows. The backend's system time for a row rises from 1–2 to 8–10 µs with 128 MB, and stays near 1 with 2 GB.

**Kafka.** The feed is not the limit: one stream delivers 900, 1,281 and 1,685. The limit is the sequence within a transaction. In one slow run of 4.6 s, the committing goroutine spent 1.75 s enqueueing,
1.55 s waiting for compression and the brokers, 0.8 s waiting for the encoding, 0.44 s starting and between transactions, and 0.09 s in `EndTxn`. A producer has one transaction at a time, so only the encoding could overlap the previous commit. That was not built.

| End to end, 2 million events | Rate | The sink's CPU time for an event, µs |
| --- | --- | --- |
| The first version | 529, 610, 700 | 4.4, 4.5, 5.1 |
| Reusing the records' memory | 592, 614, 680 | 3.5, 3.9, 4.1 |
| One timestamp for each chunk | 642, 645, 652 | 4.1, 4.2, 4.9 |
| No linger | 575, 595, 645 | 4.5, 4.6, 5.3 |
| Batches of 131,072 | 631, 637, 678 | 4.1, 4.2, 5.4 |
| **Reuse and the timestamp** | 583, 594, 597 | 3.5, 3.7, 4.2 |
| Those, and no linger | 560, 637, 677 | 3.6, 4.0, 4.6 |
| Those, and batches of 131,072 | 622, 707, 712 | 3.7, 4.0, 4.3 |
| A second series: the first version | 568, 582, 603 | 5.6, 5.8, 6.1 |
| A second series: **reuse and the timestamp** | 578, 714, 750 | 4.7, 4.9, 4.9 |

The two kept changes save a sixth of the CPU time, and their gain in rate is within the noise. The first version also exceeds the goal here, at about half the CPU time of its earlier measurement,
so that miss was probably the host's contention. Larger batches would quadruple a transaction's memory for a gain that these runs do not establish.

One run of `BenchmarkSinks` on an idle machine of 32 cores gave 968,000 events/s for the feed alone, 740,000 for Kafka and 148,000 for PostgreSQL, at 4.2 and 4.7 µs of the sink's CPU time.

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
