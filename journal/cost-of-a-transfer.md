# The CPU time and memory of a transfer

## Problem

A streamed transfer cost the nodes 14.2 µs over all replicas, against a floor of 3.8 and a goal of 6. A split with a fee, a hold or capture,
and a refund cost 29, 36 and 54 µs, against a goal of 12.

## Method

The load came from inside the nodes, as in [forward-batches.md](forward-batches.md), with uniformly random accounts and **provers that slept**.
Consecutive runs on the busy host differed by up to half, so two clusters ran at the same time on the same four cores. Equal binaries then agree
within about 2%. These runs compare CPU time and are no latency results.

## Where the time went

At 400,000 offered a second, which saturated the cores, on 40 million accounts:

| Part | Share of the nodes | Finding |
| --- | --- | --- |
| Merkle trees, on the leader and the standby | 31% | Under half of it was hashing. The rest was cache misses and copies |
| Commit on three replicas | 12% | |
| Leader | 12% | |
| Flushes of the indexes | 6% | |
| Garbage collection and write barriers | 8% | A transfer allocated 4.7 KB, over half of it to grow buffers that were meant to be reused |

**`sync.Pool` does not suit a block's buffers.** It keeps one object for each core where no other core finds it. With 32 cores and a few uses a second,
most calls of `Get` returned a new buffer. `platform/freelist` is one stack that frees what a whole collection cycle has not used.

## Each change

| Change | Measured | Without | With |
| --- | --- | --- | --- |
| Free lists for a block's buffers, with the first batched tree update | Bytes allocated for a transfer | 4,363 | 2,663 |
| | Cores of the nodes at 60,000/s, two phases | 1.23, 1.01 | 1.08, 1.01 |
| Those; a prefetch of the next 16 nodes while 16 are hashed; a radix sort; a standby that compares only the root; shared write buffers; credits without interning; details in chunks | Cores at 60,000/s, 40 million accounts | 1.13 | 0.95 |
| | At 20,000 splits a second | 0.81 | 0.73 |
| Of those, the prefetch | Time in one level of the tree, share of the profile | 7.2% | 1.6%, and 0.7% in the prefetch |
| Of those, credits without interning | Share of the profile under holds; under refunds | 17%; 12% | 0 |
| Expiry heaps with positions in arrays, and a prefetch of holds and of legs' payees | Cores at 20,000 holds and as many captures | 1.09 | 1.00 |
| | At 30,000 splits | 0.95 | 0.90 |
| Pooled buffers for a record's read | Bytes allocated for a payment and its refund | 10,900 | 7,137 |
| A merge copies whole pages | ns for an entry with a time-ordered key (`BenchmarkMerger`) | 24, 26 | 8.3, 8.9 |

A credit grew from 72 to 96 bytes in memory. No stored byte or hash changed.

## What failed

- **Batching the tree update without a prefetch** gained at most 10% in `BenchmarkBlock`. Ordinary loads overlap with each other but not with the hashing.
  So `platform/prefetch` has ten lines of assembly for amd64.
- **A cheaper `ReadUvarint`** took its share of the profile only from 1.3% to about 1.1%.
- **A standby without hashing,** fed with the leader's upper nodes, was not built. It would hash its lower levels during a failover.

## Result

Nodes and orderers, above the same cluster at 2,000 transfers a second, on 10 million accounts. "After" includes what account limits,
assets and statement locators have added meanwhile.

| µs for an operation | Runs | Before | After | Goal |
| --- | --- | --- | --- | --- |
| A transfer at 90,000/s, 30% across shards | 5, median | 8.5 | 7.4 | 6 |
| At 60,000/s, 87.5% across shards | 5, median | 10.5 | 9.7 | 8 at 96% |
| A split with a fee, at 30,000/s | 5, median | 18.7 | 14.8 | 12 |
| A hold or capture, at 15,000/s each | 2 | 34, 30 | 23, 18 | 12 |
| The mean of a payment and its refund, at 15,000/s each | 2 | 36, 26 | 25, 17 | 12 for the refund |

**Every goal is missed.** What remains of a transfer at 170,000/s is flat: commit on three replicas 1.9 µs, the leader's tree 1.3 (0.7 of it in the
hash kernel, at 24 to 33 ns a hash), the leader 1.0, index flushes 0.9 and later their merges, and sending the witness and bodies 0.9. A standby added 1.6 before it skipped the header.

| Not built | Gain by the profile |
| --- | --- |
| While refunds arrive, the leader indexes every payment of its backlog. Only a refund whose payment the store lacks needs more than the other refunds | About 1 µs for each transfer of a shard with refunds |
| A split's payee tree takes 18 hashes of varying length, which the vector kernel cannot batch | Up to 2 µs for a split |
| Sorting keys and positions instead of whole index entries | 0.2 µs |

## Memory for a dormant account

An account takes 112 bytes: 16 in each of three stores, and 16 of state and 16 of tree on the leader and on the standby. The goal is 80.

| Option | Bytes | Outcome |
| --- | --- | --- |
| Trees that start one level higher | 96 | Measured and rejected: at 60,000/s the nodes used 1.18 and 1.14 cores instead of 1.07 and 1.03, or 1.9 µs more for a transfer |
| The standby reads its store's state | 96 | Not built: a failover would copy the state first |
| The leader and the standby keep only their changes to the store's state | 80 | Not built. It is the only way to the goal, and changes every access of the state: long records, hold slots and the store's lock |
