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

## Reproduction

Three local nodes with `GOMAXPROCS=2` on one core each, 8 shards, a million accounts, and 40,000 payments and 40,000 reads a second from `pollard bench`. A node needs 0.55 cores, and the p99 is 1.3 s.
Then 20 busy loops share one node's core, which leaves it 0.13 to 0.17 cores. There are two outcomes:

- **It keeps a shard.** In one run it handed over two and kept the third, whose p99 rose to 29 s. The shards of the other nodes stayed at 1.4 s.
- **Its shards oscillate.** It hands them over, looks healthy without their load, and gets them back after the backoff. Each return costs a p99 of 3 to 4 s and up to 12,000 refusals.

## Cause

**Nothing that a node reports measures its throughput.** Its [latency](failure-detection.md#slowness) is the highest of three minima, each of a short operation. A starved process runs at full speed between its stalls, so some sample
in each window is fast. In the first run, with the values logged every 40 ticks for 27 s from the second handover:

| Measure | Starved node | A peer |
| --- | --- | --- |
| Reported: read from the orderers | 3 to 25 ms | Under 2 ms |
| Reported: round trip | 1 to 3 ms | Under 1 ms |
| Reported: save of a body | 11 to 27 ms, and twice 61 to 91 ms | Under 2 ms |
| Mean proposal to the orderers | 143 ms | 19 ms |
| Mean `replicate` stage | 363 ms | 10 ms |
| Duration of 40 ticks | 1.3 to 4.0 s | 1.0 s |

A handover needs about 53 ms for five consecutive ticks of the shard, and a return needs under about 35 ms for 5 s. Three details hide the stalls further:

- Windows count ticks, and late ticks are skipped. So a window of 0.4 s lasts up to 1.6 s, and its minimum is lower.
- A probe counts as at most its age in ticks, which is meant to leave out a pause of the process.
- The silence timeout grows with the gaps between heartbeats, so the stalls soon cause no election either.

**The time goes before execution.** The starved leader's blocks took 1.7 s from opening to finality, against 0.95 s elsewhere. The rest of the 29 s was spent before an operation entered a block, which no stage of
`pollard_shard_stage_seconds` includes. That leader refused 990,000 forwarded operations as `queued_operations`, about ten for each refusal that a caller saw. The queue of a shard's loop is no input of the detector, and the loop
counts as stuck only after 40 ticks without a status. The wait was not divided further between that queue, the links and the routers. The separate machines' run has no such figures, since the restart reset that node's metrics.

`TestKnownBugNodeWithAThirdOfItsCPUTimeIsSlow` stalls a simulated node for 200 of every 300 ms. It reports 0.3 ms and is never slow, while the same mean delay on every probe makes it slow.
