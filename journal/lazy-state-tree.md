# A lazy state tree against a warm successor

## Problem

A new leader copies its replica's state and hashes all of it. At 400 million accounts a shard has 6.25 million, and a failed node's eleven
shards paused for 2.4 to 6 s. The choices were a successor that keeps its own state and tree current, a faster build, or a lazy one.

In a lazy tree, every replica keeps one level of hashes. A new leader hashes upwards from that level, checks the ordered root, and fills a
subtree below it when a block first touches it.

## Measurements

Only the lazy tree's operations were measured; it was not built. One virtual machine of 4 cores (AMD EPYC, shared host), one shard of
6.25 million accounts, 460 random accounts a block. Times are the median and range of 3 builds, or of at least 21 blocks.

| Design | At the leader change, ms | For each block, ms | Memory on a replica |
| --- | --- | --- | --- |
| Copy of the state, which all but the warm successor need | 408 (384–488) | | |
| Full build, 1 thread | 569 (551–590) | | |
| Full build, 3 threads | 752 (259–754) | | |
| Warm successor | 0 | 1.3 (1.0–1.8), and the execution | 200 MB |
| Lazy, subtrees of 16 accounts | 20 (19–22) | 1.0 (0.8–1.2) | 12.5 MB |
| Lazy, 64 | 4.9 (4.8–5.2) | 3.4 (3.0–5.4) | 3.1 MB |
| Lazy, 256 | 0.8 | 27 (14–31) | 0.8 MB |

A faster build cannot reach 50 ms: its 12.5 million hashes take 0.4 s at the kernel's 33 ns each. More threads did not help reliably,
probably because they wait for page faults.

## Decision

The warm successor. A lazy tree of 64 accounts a subtree would need a sixtieth of its memory, but removes only half of the pause: the copy of
the state would have to become copy-on-write, on the path of every transfer. Its level of hashes must also stay current. That costs each follower
more hashing than the warm successor's, or 15 kB a block from the leader and a new snapshot format. It is the design to try if the
successor's 32 bytes an account become the limit.
