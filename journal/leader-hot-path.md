# The leader's and the router's cost per transfer

## Problem

The first CPU profiles of a running node (40 million accounts, 3 nodes, Zipf payees) had two entries that did no
ledger work.

| Load | Function | Share of the node's CPU | Cause |
| --- | --- | --- | --- |
| 60,000/s | the router's scan for timeouts | 6.7% | every 25 ms it read each waiting submission, one cache miss each |
| 350,000/s | the Go map of pending operations | 8% | lookup, insertion and deletion, each on a cold table |

The estimate for the scan had been 1% of a core. It assumed 500 waiting submissions a shard in warm memory. A stream
client sends every millisecond, so a submission holds two or three transfers and there are thousands.

## Changes, each by itself

**Timeouts.** A heap or a timer for each submission costs more on the common path, where nothing times out. The router
instead keeps the earliest deadline or retry time, and scans only then, or every 2 s.

**Pending operations.** They leave in the order of their arrival, so the index is a ring with hash chains from newer
to older entries, and a removal only moves the ring's start. One lookup, insertion and removal, on 22 shards of 8,192
entries, on a busy 32-core machine:

| Structure | ns, three runs |
| --- | --- |
| `map[Key]location` | 542, 588, 625 |
| Ring with hash chains | 292, 247, 249 |

**Waking shards.** Every node sees all 256 blocks a second, and most of them carry a credit for most shards. Posting
each to 64 loops would be 16,000 wake-ups a second on each node. Updates form one shared linked list instead. A shard
reads the new ones before any task, and is woken only by its own blocks or while a read waits for a height. This was
designed in, not measured against the alternative.
