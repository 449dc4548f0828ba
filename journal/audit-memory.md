# An audit whose memory does not grow with the history

## Problem

Two things that a leader relies on lie outside every state root: that an operation's key is unused, and what a
refunded payment had paid and had refunded. Checking them needs every key of the history. At a billion transfers,
the 32-byte keys alone would take 32 GB in a map.

## Options

Only the last was built; the others were rejected by reasoning.

- **Ask the cluster's ID index.** That index is what is under audit.
- **An LSM tree in a temporary directory.** It pays a random lookup per operation for answers during the replay,
  which an audit does not need: a verdict at the end is enough.
- **Hash partitioning.** During the replay each key use, payment and refund is appended to one of 256 partitions,
  chosen by key, in one temporary file. All facts about a key and payee come from one shard, so a partition keeps
  their order of execution. Afterwards the partitions are checked in parallel, each with a map. A partition above
  4 million facts is read several times, a share of its keys at a time, so memory stays bounded at any size.

The audit keeps a tree per shard and checks the state root of every block. Replaying into flat arrays and checking
only the last root would halve its memory, but would not check the roots that offline receipts rest on.

## Measurements

40 million accounts, 64 shards, the cluster and the audit on one 32-thread machine that other work kept at a load
average of 33 to 70. One run each.

| Export format | History | Wall time | CPU time | Peak RSS |
| --- | --- | --- | --- | --- |
| One message per account | 600,000 transfers, 3,063 blocks | 13.3 s | 21.0 s | 2,560 MB |
| Columns | 5,600,000 transfers, 10,892 blocks | 8.6 s | 31.2 s | 2,460 MB |

The guess was that re-execution would dominate. In the second run it took about 3 s, and the final comparison of
the 40 million served balances about 5 s. That comparison stays on, since nothing else checks what the nodes
answer. Histories beyond 5.6 million transfers were not timed; the multi-pass path is covered by a test with
small thresholds.
