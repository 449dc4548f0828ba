# 400 million accounts

## Problem

With ten times the accounts, a transfer cost 27% more CPU, accepted p99 was 1,460 ms, and three nodes used 51 GiB.

The guesses were cache misses and snapshots. But a profile taken 8 s into the load showed `NewTree` and `CloneState`: shards were
changing leaders. At the start, each node loaded 64 states and then built 21 trees at once, and missed its heartbeats. Peers took
some shards over, and handed them back ten seconds later, under load. Each such change hashes 6.25 million accounts.

## Steps

300,000 transfers/s on one shared 32-core machine, whose load average was 35 to 70.

| Step | Runs | Leaders replaced | Accepted p99, ms |
| --- | --- | --- | --- |
| [Limit the collector's headroom](memory.md); nodes use 35 GiB | 1 | some | 767 |
| At epoch 0, wait for a preferred leader that is still opening its store | 2 | some; 5 | 2,933; 544 |
| Hashing and page faults of whole arrays use at most 3/4 of the cores | 4 | 1, 0, 1, 23 | 742, 104, 127, 1,457 |
| Allocate and `madvise` one large array at a time | 3 | 0, 0, 0 | 77, 35, 47 |

The second step came from a wrong guess, that the first leaders were already the wrong ones. It has no measured gain, and stays
for nodes that open more than 5 s apart.

The last step came from a small program that builds 22 trees while another goroutine allocates every 5 ms. With three such
processes, the longest gap of a run was 153 to 806 ms before and 52 to 113 ms after, in six runs each, with or without the
collector. The likely cause is that `madvise` and the runtime's `mmap` queue for one kernel lock, which waits for faults of huge pages.

## Result

Three alternating pairs of 19 s. CPU is that of nodes and orderers, warm-up included, per final transfer after the warm-up.

| | 40 million | 400 million |
| --- | --- | --- |
| CPU, µs | 28.7, 27.9, 28.5 | 36.4, 27.9, 29.3 |
| Refused | 13%, 0, 3% | 36%, 0, 0 |
| Accepted p99, ms | 88, 35, 75 | 77, 35, 47 |
| Nodes' memory, GiB | 6.3–6.5 | 33.5–34.0 |
| Start until ready, s | 2.5–3.1 | 18–22 |

In the first pair the provers did not keep up (proof p99 of 1.2 and 1.4 s), and the work per block was divided among fewer
transfers. Three pairs before the last step, with at most 3% refused, had 6%, 4% and 14% more CPU. No run was long enough for a
snapshot, whose cost per transfer does not depend on the number of accounts.

30 GiB of the 34 are the data itself: 16 bytes an account on each of three replicas, and 32 for the leader's state and tree.
A change of leader still builds the tree while the shard waits. That took 2.4 to 6 s here, for one or more shards on saturated
cores. A successor that builds its tree before a planned handover would avoid it.
