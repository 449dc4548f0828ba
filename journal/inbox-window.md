# Balance reads below the tip

## Problem

In the first run of the whole national peak, balance reads had a p50 of 150 to 380 ms, and `query.sumIncoming` was 20% of the nodes' CPU time. A read adds the credits that are ordered at its height and not consumed there.
An index of the inbox served only heights at the replica's newest block. With regions, a read's height is a round trip old, so a shard has often committed another block since. Each such query then decoded the later
bodies, scanned all their credits and the inbox, and waited in the work pool. One machine never showed it, since its heights are a millisecond old.

## Options

| Option | Outcome |
| --- | --- |
| Cache the decoded bodies | Not built. The scan was 7 of the 20 points |
| An index for each segment | Not built. With 64 shards a segment has about 60 credits, and a read spans 100 to 200 of them |
| A map of sums for each recent block | Not built. Heights between two blocks differ, and an account with an incoming limit needs its credits one by one |
| **One ring of compact credits, chained by payee** | Built |

A credit's position in the ring is its position in the shard's inbox. So a height selects a range: from the cursor of the shard's block to the end of the last segment ordered there. The ring keeps what the last 12 blocks consumed, and
older heights take the previous path. It also has each block's number and timestamp, for which a read of a limited account used to read the whole block. A small read below the tip now runs on the loop, if the store's
changes since are still in its memtables.

**A mistake:** "still in its memtables" first compared with the last finished flush. But a flush installs its tables off the loop, before the loop learns of it, so a read on the loop could open one. The simulation of slow machines
forbids that and found it; the ordinary seeds, which were the only ones run before landing, did not. A running flush now counts as finished.

## Measurements

`BenchmarkRecentBalances` reads two accounts of a shard with full blocks, two runs each.

| Blocks below the tip | Scan, µs | Window, µs |
| --- | --- | --- |
| 0. This case had the earlier index, and did not scan | 17, 16 | 1.9, 1.7 |
| 1 | 502, 546 | 2.6, 2.8 |
| 2 | 999, 1,012 | 4.5, 2.7 |

**Busy payees.** At 50,000 Zipf payments and 20,000 balance reads a second, the chains of the busiest accounts cost 55 ms of CPU time each second. Each credit therefore has the sum of its account's run within a page of 512, which
lowered that to 18. Adding the credits took 12 ms a second on three replicas, whether or not anything reads them. An account with an incoming limit still visits each of its credits.

The whole peak was not run again for this entry.
