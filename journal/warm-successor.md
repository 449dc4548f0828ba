# A warm successor

## Problem

A new leader must copy and hash its shard's state before it executes anything: 55 ms on one core for 625,000 accounts, and 0.6 s for
6.25 million. A failed node has eleven such shards, whose successors share a few cores. With adoption, that was the largest part of
a failover that remained. [A lazy tree](lazy-state-tree.md) was measured as the alternative.

## Design

One mechanism serves three purposes. A standby copies the state, hashes it and re-executes each later block off the loop. A new leader
feeds it the adopted blocks and takes its builder. A handover waits until the successor has one. And the first candidate of a large
shard keeps one in advance.

| Choice | Alternative | Reason |
| --- | --- | --- |
| It follows ordered blocks | Following sealed blocks too | A standby cannot undo an excluded block. Re-executing the adopted ones takes about a millisecond each |
| One follower has it | Both | Twice the cost, for a second failure within seconds |
| It ends above a rate | Always on | Its cost grows with the rate, and its gain with the account count |

## Measurements

| Where | Without | With |
| --- | --- | --- |
| Separate machines, 400 million accounts, the first kill of a node: pause in acceptance | 2.4 to 6 s | 192 ms, one run |
| 16 shards at 60,000 transfers/s: share of the nodes' CPU | | 6% |
| Separate machines, 40 million accounts: memory of all nodes | 6.1 GiB | 8.0 GiB, with the round's other changes |

The first limit was 1/64 of the account count per second. At 130,000 transfers/s on 16 shards the standbys then still ran, and doubled
the nodes' hashing. The limit is now 1/128, which is about four times the mission's peak.

## Mistakes

- The election first ranked candidates by the placement alone. In the second fault of the run above, a restarted node was preferred for
  eleven shards and had no tree for any of them, while another replica did. They paused for **19 s**. A warm replica now claims first,
  and keeps its tree until a more preferred one has built its own.
- A returning node built all its trees at once. Trees that no leaderless shard waits for are now built one at a time.
- Each of those still took three of four cores. Two seconds after a drain, every node builds the trees of its new second replicas, and a slow machine then
  stalled its own shards for 50 to 100 ms. The handover itself takes 15 to 40 ms. On one core, the excess of three drains fell from 16–88 ms to at most 8 ms.
