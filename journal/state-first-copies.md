# Copying a new replica's state before its history

**Problem.** A copy took every file of a store, and the new replica stored no new block until it ended. A shard of the national target has 250 MB of state and
700 GB of history. At the 82 to 200 MiB/s that copies have [reached](../docs/storage.md#replacing-a-node), that is 1 to 2.3 hours for each shard, during which the next failure stops it.

The options were compared on paper, and only the chosen ones were built.

## Which state

| Option | Verdict |
| --- | --- |
| A new snapshot of the source's tip | The least data, but it takes a core of the source for seconds and raises its p99, just when the shard has a replica fewer |
| **The source's last snapshot, and the ordinary catch-up** | Chosen. The source only reads files, and each later body is checked against the chain. The replay is that of a restart, so it depends on the state's size alone |

Only a store that opened empty, and has acknowledged nothing, takes such a copy. A damaged or stale one still has old blocks that may be needed.

## How the history arrives

| Option | Verdict |
| --- | --- |
| Add the source's older files to the running store | Tables hold positions in their own log, and each replica has other segments and merges. Only the first source could finish the copy, and only if it never restarts |
| Fetch old bodies newest first, and index them again | Any source would do, and it could resume. But an account's entry is its value *before* a block, which needs a replay from an older state |
| **Copy a whole store beside the running one, replay the difference, and switch** | Chosen. It is the old copy with its atomic installation, so no write is new to crash recovery. It costs a second state in memory, the newer blocks twice on disk, and one reopening. Like the old copy, it does not resume |

The cold boundary serves both purposes. A state-only store is cold up to its snapshot, in a span that has key ranges and no objects. Every reader already had to
treat a failed cold read as a refusal, so the duplicate check, refund totals, references, late debits and statements needed no new code, and cannot take a gap for a zero.

The first design also copied the ID filters, so that such a replica could lead with random IDs. They take 2.3 bytes for each entry, which is about 19 GB for 700 GB of history,
and so would make the first step depend on the history again. The replica instead has only the ranges, and leads only if no other can. One ID dated in the future widens those ranges until its date.

## When an old copy may go

| Option | Verdict |
| --- | --- |
| At the end of the move, as before | Two moves in a row would leave one copy of the history, and three none |
| The move's last phase waits for the history | A shard has one move at a time and a cluster four automatic ones, so the next repair would wait for hours |
| **The placement lists history holders, apart from its move** | Chosen. A single failure adds none, since the other two replicas are a majority |

Downloads had the same trap: a node admits only as many as fill its link, and a history would hold its turn for hours. Those of the history now do not count against the others.

If every complete copy is gone, the replicas would have stayed state-only for ever, where empty ones rebuild themselves. So they take the location's snapshot in the same way.

## Measurements

`BenchmarkNewReplica` times a new store from its first file to the source's tip, and counts the bytes that a network would carry. It has no network and no pacing. Three alternating runs on two
busy cores of a shared EPYC virtual machine, with blocks of 4,000 transfers, UUIDv7 IDs and the files probably in the page cache:

| Accounts | Transfers | Whole store, as before | State first | Blocks replayed |
| --- | --- | --- | --- | --- |
| 625,000 | 4 million | 339 MB, 0.50–0.56 s | 17 MB, 0.16–0.18 s | 49 |
| 625,000 | 32 million | 2,742 MB, 3.1–3.7 s | 28 MB, 0.61–0.63 s | 123 |
| 15.6 million, as in the target | 32 million | 3,051 MB, 7.5–8.3 s | 954 MB, 15.1–16.7 s | 4,500 |

The last row was a surprise: with a large state and a short history, and no link to wait for, the state first takes twice as long. Its snapshot was 18 million transfers old, and
a replay indexes each block again. That time is bounded, since a snapshot follows at most about 23 million transfers, while the whole copy grows with the history. But the threshold of 1 GiB should grow with
the state, and a fresh snapshot, which the first table rejects, may deserve a measurement.

Not measured: the goal of 60 s over a real network, and the p99 of payments during either copy or the switch.

## Tests

`internal/shard/store/state_only_test.go` compares every kind of read with the full history, and crashes at every write. `test/simulation/state_first_test.go` withholds the history through two
moves and a repair, lets a state-only replica lead, and crashes at every write of both copies. Every second seed of the other simulations copies the state first.
With the missing span hidden from the duplicate check, the simulation executes a resend twice, and without the move of the saved bodies it loses an acknowledged one.

Two tests first failed because so short a history is replayed from the genesis before any copy ends. They now drop that request.
