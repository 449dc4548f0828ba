# One busy shard

## Problem

At 5,000,000 transfers/s each shard carries 78,000. One merchant who receives 500,000/s, with 30% of the payers on other shards, makes one shard execute 350,000 transfers
and 150,000 credits a second. That shard had reached 255,000/s on separate machines. A transfer cost the nodes 25 µs, a quarter of it in the indexes' flushes and merges.

`--hot-payee` keeps the cross-shard share, which is the harder case: with payers on all shards, the merchant's shard would only consume credits.

## Roofline

Three stages of a shard are serial. These are CPU times at about 320,000/s on an overloaded machine, after the changes below.

| Stage | Per operation or credit | Limit |
| --- | --- | --- |
| The loop: execution 0.8 µs, commit 0.6, decoding and the rest 0.2 | 1.6 µs | 620,000/s |
| Hashing, whose trees are updated one block after the other | 0.9 µs | 1,100,000/s |
| The leader's link: 240 bytes per unit of weight, mostly witnesses | 137 MB/s at 540,000/s | about 150 MB/s on the test machines |

## The store

`BenchmarkReplica`, 12 million transfers in blocks of 4,000 on 625,000 accounts. The four versions ran at the same time, three times, on a busy machine.

| Step | Write CPU, ns | |
| --- | --- | --- |
| Before | 1,524, 1,616, 1,894 | |
| Prefetch 128 accounts at a time | 1,455, 1,538, 1,743 | A whole block was prefetched, and evicted again before its use |
| Load a page's filter blocks together, in huge pages | 1,304, 1,385, 1,528 | Setting filter bits had been 8% of a node's CPU time |
| Memtables grow up to eight times during 3 s | 1,023, 1,098, 1,205 | One level of merges less. `Open` took 109 to 487 ms instead of 65 to 168, and the duplicate check 10 ns more |

A fixed larger memtable would cost 64 quiet shards 1.8 GiB on each node. Wider merges would leave more tables for each read of a balance.

## The leader

| Finding | Change | Gain |
| --- | --- | --- |
| At 101,000 of weight a second, three blocks fill in each interval, and the turn cut a fourth | A shard that fills half a block in 125 ms skips its turn. The block still ends within 250 ms | 12.5 proofs a second, the least possible. The earlier runs had 14 and more |
| Each operation built a list of the unhashed blocks, so a leader slowed down as it fell behind | The backlog keeps the list | 1.1 of the loop's 5.9 s |
| Hashing was the queue, with 550 ms, although it was only 31% busy: each block waited for the loop to take the previous result | Up to four blocks in one job, and a large block's own hashes beside the trees' | 190 ms. Not measured apart |
| The lookup among pending operations missed the cache | It is prefetched for each slice | It had been 0.5 s of those 5.9 |

The last three together took an overloaded run on 8 shared cores from 275,000 to 331,000/s. On separate machines the merchant then received 502,000/s: see [earlier-figures.md](earlier-figures.md).
Four nodes at 78,000/s each used 15.6 µs per transfer.

## Left

- A step from idle to 540,000/s is partly refused for 5 s, because the caps on the backlog grow with the rate at which blocks were ordered.
- Credits share the index of IDs, so an operation that arrives over a second late lies within a table's key range and needs a read. That path is several times slower, which
  delays the recovery of an overloaded shard.
- Moving the commit off the loop would raise its limit to about a million a second. The link would then be the limit.

## One machine

500,000/s are 79 full proofs a second. Two runs of 5 minutes, on different hosts:

| CPU time withheld by the host | Final per second | CPU seconds per proof | Cores that 79 proofs a second need | Cores of nodes, orderers and the generator |
| --- | --- | --- | --- | --- |
| 12% | 313,000 | 0.38 | 30 | 9.3 |
| 0.4% | 392,000 | 0.36 | 28 | 9.3 |

A proof that is calibrated to 0.2 s on an idle core costs 0.36 s with all 32 busy. The goal needs under 0.28 s, as on the hosts of the earlier short runs, or everything else
within 4 cores, which is 8 µs per transfer. The proof's cost is fixed, and the proofs are already full.
