# A node that is short of CPU time keeps its shards

**Found** on separate machines, at [an eighth of the national peak](national-peak.md#the-emptied-node-on-a-smaller-cluster): three nodes of 8 cores in three regions, 8 shards, and 125,000 payments and 250,000 reads a second.
A node needed 1.9 cores. Then the host of one withheld 50 to 72% of its time, which left it 2.2 to 2.9 cores.

| Time after that | What happened |
| --- | --- |
| 2 s | Its heartbeats timed out once, without an election. The p99 rose from 0.9 s to 3 to 6 s, and payments were refused as `overloaded` |
| 25 s | They timed out again, and it lost its three shards, each with 12 to 14 unordered blocks |
| 32 to 45 s | **All three returned to it** |
| From 80 s | The p99 was 19 to 30 s, and 1.9 million payments timed out. It counted as slow for only 9 s, and kept its shards even then |
| 139 s | It was killed. Within 20 s the two other nodes had worked off the backlog, and carried the whole load at a p99 of 1.0 to 1.2 s |

No answer was wrong. In the whole target, such nodes probably caused [the worst seconds without a fault](national-peak.md#the-whole-target-again-on-28b0b6d5).

**The simulation does not show it.** With up to 6 to 16 ms for each task of one node, that node loses its shard, and a payment takes under a second. But each simulated loop has a core of its own.
