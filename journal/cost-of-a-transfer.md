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
| A follower could take each record's offset from the decoder instead of encoding the record again | At most 0.2 µs |

## A second pass

The same method, on 10 million accounts with 87.5% across shards. A figure in ms/s is CPU time in a profile of all three nodes or all five orderers.

| Change | Measured | Without | With |
| --- | --- | --- | --- |
| `platform/batchhash`: an AVX-512 kernel hashes 16 messages of up to 183 bytes, and a block's payee trees advance one level at a time | ns for a message of 48; of 65 bytes | 86; 133 | 29; 43 |
| | µs for the leaf of a split with two legs; of a transfer (`BenchmarkOperationsRoot`) | 3.6; 0.20 | 1.05; 0.14 |
| An orderer keeps 24 bytes of each credit instead of 96 | ms/s in `verifyRun` at 120,000/s. The first profile had a growing heap, which overstates the gain | 119 | 90 |
| A reading of the suspended time lasts 10 ms, unless the wall clock jumps | ms/s at 20,000 payments and as many refunds | 18 | 4 |
| The store reuses its map of a block's refunds | The same load | 14 | 2 |
| The leader indexes only the payments that its shard can refund | ms/s in that map's updates, the same load | 17 | 11 |
| A closed block prefetches the groups that it copies | ms/s at 120,000/s, also with a growing heap at first | 11 | 3 |
| The cache of recent operations is a table of 8-byte slots without keys | ms/s to fill and to read it, at 45,000 transfers and 90,000 reads in batches of 50 | 90 | 77 |
| Its cache misses overlap | The same load | 77 | 40 |
| The inbox's sums are rebuilt when a block consumes a third of them | The same load | 36 | 20 |
| The leader resolves a refund or capture in memory that it reuses | Allocations for each; the time was not measured alone | 2 | 0 |

**A wrong guess:** sorting 16-byte keys and positions instead of whole index entries took about 100 ms/s instead of 58, and was dropped. The sort
itself was no faster, and reading the entries in sorted order missed the cache for each.

The last table has all but the last change, in three runs. Its "before" is about the "after" of the first result, under another
load of the host. The difference between two clusters that run at the same time is more reliable than either figure.

| µs above the cluster at 2,000/s | Before | After | Goal |
| --- | --- | --- | --- |
| A transfer at 60,000/s | 7.8, 6.9, 6.6 | 7.9, 5.9, 5.8 | 8 at 96% |
| A split with a fee at 30,000/s | 16.2, 19.5, 16.1 | 12.9, 14.3, 12.4 | 12 |
| The provers' checks of those splits, in cores | 0.46, 0.51, 0.43 | 0.38, 0.38, 0.36 | |
| The mean of a payment and its refund at 12,000/s each | 24, 19, 29 | 22, 20, 24 | 12 for the refund |

Only the split's gain is clearly above the noise. Holds were not measured again. A tenth of their cost is in three Go maps and two heaps, on the leader and the standby.

## One eighth of the national peak

Before the second pass, on 32 cores with real provers: 125 million accounts in 8 shards, 96% across shards, Zipf 0.99 in each shard, 125,000 transfers
and 250,000 reads a second, nine tenths of them in gRPC batches of 50. Each run started from idle and took 15 s. None had a refusal or a wrong answer.

| Run | Seconds for which the virtual cores waited for the host | Final p99, ms | Balance and receipt p99, ms | Cores of nodes and orderers |
| --- | --- | --- | --- | --- |
| 1 | 22 | 1,151 | 339, 258 | 8.1 |
| 2 | 21 | 674 | 36, 30 | 6.9 |
| 3 | 4 | 650 | 32, 26 | 6.7 |
| Goal | | 750 | 25 | 6 |

**The reads' p99 and the cores miss their goals.** The reads' cause is not known. The generators' own lag was 9 ms at p99 in the best run, and a batch waits for the
slowest of eight shards, each of which commits a full block in one task. A full block is already sealed at once, so no second proof waits for a turn.

## Memory for a dormant account

An account takes 112 bytes: 16 in each of three stores, and 16 of state and 16 of tree on the leader and on the standby. The goal is 80.

| Option | Bytes | Outcome |
| --- | --- | --- |
| Trees that start one level higher | 96 | Measured and rejected: at 60,000/s the nodes used 1.18 and 1.14 cores instead of 1.07 and 1.03, or 1.9 µs more for a transfer |
| The standby reads its store's state | 96 | Not built: a failover would copy the state first |
| The leader and the standby keep only their changes to the store's state | 80 | [Built later](shared-accounts.md) |
