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

MEASUREMENTS

## Tests

`internal/shard/store/state_only_test.go` compares every kind of read with the full history, and crashes at every write. `test/simulation/state_first_test.go` withholds the history through two
moves and a repair, lets a state-only replica lead, and crashes at every write of both copies. Every second seed of the other simulations copies the state first.
