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

## What failed

- Events without an account first went to every partition, like `KIND_LOST_BLOCKS`. The test with every kind of operation showed that `KIND_RESERVE_REFERENCE` has no account either, and so arrived six times.
  Each event now has exactly one record under its payer, even if that is 0.
- The lag first took two empty responses in a row as proof of having caught up. But each stream starts with an empty response, so a feed that fails at an unreadable block would have had no lag. It now compares the cursor with the ledger's height.
- Neither Debian nor conda-forge has a Kafka broker, so all tests and figures use `kfake`, which keeps records in memory and replicates nothing.
