# Outboxes travel through the ordering chain

## Problem

A cross-shard credit must reach the payee's shard exactly once, and a read must show it as soon as the debit is final, even if
every replica of the payer's shard is down. Where do the credits live between the two shards?

## Options

The first two were compared on paper.

| Option | Credit while the source shard is down | Extra hops before a read shows it | Through the orderers |
| --- | --- | --- | --- |
| A root in the header; the destination fetches from the source | No. The destination's reads at later heights stall too. | one round trip to each source | 321 bytes a block |
| The source copies to the destinations before it submits | Yes, but one stalled destination holds the source's header | none | 321 bytes a block |
| **Credits in the raft log, beside the header** | Yes | none | about 40 bytes a credit |

Only the last keeps shards independent in both directions. It also lets the orderers check that money adds up and that each payee
exists. Its cost is that 30% of all transfers pass through one raft group: 0.7 MB/s at 60,000 transfers/s, and 12 MB/s at a million.

## What keeps that affordable

- An outbox is hashed in one segment per destination. A node receives credits for its own shards and a 35-byte digest for each of
  the others, so 192 nodes receive three copies of each credit, not 192.
- All five orderers stream, each to a fifth of the nodes.
- Orderers keep a credit only until it is consumed. The stored chain has headers and proofs, and the bodies on the nodes have the rest.

## Measured

`BenchmarkOrdering`: 5 orderers and 192 followers in one process on a 32-core EPYC with one disk, 64 shards, 256 blocks a second, each
with a segment for all 63 other shards. The orderers fsync. The network, the nodes' disks and proof verification are free. Other work
kept the load average between 11 and 23, so the tails are pessimistic.

| Equivalent transfers/s | Outboxes | Proposal to applied, p50 | p99 | Note |
| --- | --- | --- | --- | --- |
| 54,000 | 0.6 MB/s | 4.9 ms | 55 ms | one run, profiled, before the change in orderer-storage.md |
| 1,020,000 | 12 MB/s | 3.3, 3.3, 16.8 ms | 56, 62, 263 ms | three runs, after it |
| 3,500,000 | 42 MB/s | 725 ms | 1,428 ms | one run, profiled, before it; only a third of the rate was reached |

At 3.5 million the five orderers would need over 400 MB/s from the one disk, so that run says little about five machines.

## What stands in the way of more

The leader sends four copies of every outbox: 168 MB/s at 3.5 million transfers/s. The digests cost 2.2 KB a block and node whatever
the load, 108 MB/s in all at 192 nodes. A Merkle tree over the segments would cut that to six hashes for each hosted shard. With a
handful of nodes it does not matter.
