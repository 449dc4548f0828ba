# A leader and a standby share their store's accounts

## Problem

A dormant account took 112 bytes by calculation: 16 in each of three stores, and 16 of state and 16 of tree on both the leader and the warm successor. The goal is 80. Those two
copies differ from their own replica's store only by the few blocks in flight.

## Options

| Option | Bytes | Outcome |
| --- | --- | --- |
| Trees that start one level higher | 96 | [Measured earlier](cost-of-a-transfer.md): 1.9 µs more for a transfer |
| A standby with a tree and no state | 96 | Not built. A failover would first copy 250 MB |
| A private mapping of the store's array | 80 | Not built. Random accounts dirty every page, and the store's own writes show through |
| An overlay whose entries leave when their block is committed | 80 | Not built. It is right only if the store commits exactly the blocks that the Builder has already run, which is false for a standby and a deposed leader |
| **A copy-on-write overlay that both sides maintain** | 80 | Built |

## Design

The overlay holds groups of four accounts, one cache line each. Whichever side is about to access a group first copies it into the overlay, and a group leaves only while its bytes are equal on both sides.
So the Builder has an exact copy whatever the store commits, and the rule needs no block numbers. The Builder keeps its own holds, long records and other assets.

- **Locks.** A leader runs on the store's loop and takes none. A standby replays off the loop under the overlay's mutex, which a commit also takes. So it now gets each block after the commit instead of before.
- **The start** still clones the state, because hashing takes half a second and needs a fixed copy. The overlay is registered in the clone's last step, and the copy is dropped once the tree exists.
- **The end** is left to the garbage collector. An explicit release would make any task that still holds the Builder read wrong balances. Until a collection, the overlay grows with each commit, at most to a little more than the array that it replaces.
- Were the overlay ever wrong, a witness would not match the old root, and the provers would refuse the block.

## Measurements

Three shards on three nodes with standbys and sleeping provers, after a forced collection, one run each. The last column is the slope, which includes the higher rate of the larger run.

| MB resident on each node | 9.4 million accounts | 46.9 million | Bytes for an account, all replicas |
| --- | --- | --- | --- |
| dd55c452 | 463 | 1,898 | 115 |
| With the overlay | 365 | 1,424 | 85 |

The arrays have a sixteenth of spare capacity, and the collector adds up to 512 MiB on each node between collections.

**CPU.** The first version cost 0.5 to 0.9 µs for a transfer, mostly in comparing groups whose lines had left the cache. With a prefetch there, the nodes took 0.678, 0.589 and 0.677 cores against 0.681, 0.601
and 0.776 without sharing, at 47,000/s with both clusters at the same time. Some cost must remain below that noise, so shards of fewer than 2 million accounts, where sharing would save under 64 MiB, keep their copies.
The simulation shares in four seeds of five.

An account with limits has a long record, which is not shared. It saves the same 32 bytes, of about 340.
