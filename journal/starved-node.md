# A node that is short of CPU time keeps its shards

This entry describes release 5. [The next one](starvation.md) has the fix.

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

- **It keeps a shard.** In one of six runs it handed over two and kept the third, whose p99 rose to 29 s. The shards of the other nodes stayed at 1.4 s.
- **Its shards oscillate.** In the others it hands them over, looks healthy without their load, and gets them back after the backoff. Each return costs a p99 of 2 to 4 s and up to 12,000 refusals.

## Cause

**Nothing that a node reports measures its throughput.** Its [latency](failure-detection.md#slowness) is the highest of three minima, each of a short operation. A starved process runs at full speed between its stalls, so some sample
in each window is fast. In the run in which it kept a shard, with the values logged every 40 ticks for 30 s from the second handover:

| Measure | Starved node | A peer |
| --- | --- | --- |
| Reported: read from the orderers | 3 to 25 ms | Under 2 ms |
| Reported: round trip | 1 to 3 ms | Under 1 ms |
| Reported: save of a body | 11 to 27 ms, and twice 61 to 91 ms | Under 2 ms |
| Mean proposal to the orderers | 143 ms | 19 ms |
| Mean `replicate` stage | 363 ms | 10 ms |
| Duration of 40 ticks | 1.3 to 4.1 s | 1.0 s |

A handover needs about 53 ms for five consecutive ticks of the shard, and a return needs under about 35 ms for 5 s. Three details hide the stalls further:

- Windows count ticks, and late ticks are skipped. So a window of 0.4 s lasts up to 1.6 s, and its minimum is lower.
- A probe counts as at most its age in ticks, which is meant to leave out a pause of the process.
- The silence timeout grows with the gaps between heartbeats, so the stalls soon cause no election either.

**The time goes before execution.** The starved leader's blocks took 1.7 s from opening to finality, against 0.95 s elsewhere. The rest of the 29 s was spent before an operation entered a block, which no stage of
`pollard_shard_stage_seconds` includes. That leader refused 990,000 forwarded operations as `queued_operations`, about ten for each refusal that a caller saw. The queue of a shard's loop is no input of the detector, and the loop
counts as stuck only after 40 ticks without a status. The wait was not divided further between that queue, the links and the routers. The separate machines' run has no such figures, since the restart reset that node's metrics.

`TestKnownBugNodeWithAThirdOfItsCPUTimeIsSlow` stalls a simulated node for 200 of every 300 ms. It reports 0.3 ms and is never slow, while the same mean delay on every probe makes it slow.
Why that leader handed over two shards and not the third is not established. Each shard decides on its own ticks, and a busy loop has fewer.

## Workaround

With 70,000 payments and 20,000 reads a second and 9 busy loops, the node had 0.28 cores. It got all three shards back and kept them, and each command was given once the p99 passed 8 s. One run each:

| Action | p99 before the fault | At the action | From the second 5 s interval after it |
| --- | --- | --- | --- |
| `pollard cluster drain` | 1.3 s | 9.1 s | 1.0 to 1.4 s, without refusals |
| SIGTERM | 1.7 s | 9.1 s | 1.7 to 2.2 s. The prover was short throughout, so `prover_wait` refusals began before the fault and continued |

At the lower load, three drains and two stops ended the oscillation. A drain took at most 1.8 s. It was not tried with callers that can reach only the starved node.

## A fix that was left out

It added a fourth value to the reported latency, with no new message: eight times the lateness of the monitor's own ticks, as an exponential mean over 32 ticks, each counted as at most 250 ms. The test then passes.
Alternating runs of 40 s, with the fault from the fifth second. The higher load shared the machine with other work, and 14 to 24% of it was refused with either version.

| Load | Version | p99 of the run | Worst p99 of 5 s | Leader changes |
| --- | --- | --- | --- | --- |
| 40,000/s, 20 busy loops | Present | 2.7, 3.6, 2.3 s | 3.5, 4.4, 3.0 s | 14, 14, 15 |
| | With the lateness | 2.0, 1.7, 2.4 s | 2.5, 2.0, 3.0 s | 15, 10, 9 |
| 70,000/s, 9 busy loops | Present | 6.2, 3.2, 4.2 s | 9.0, 3.7, 4.9 s | 5, 10, 14 |
| | With the lateness | 2.5, 2.9, 2.9 s | 2.9, 3.4, 4.0 s | 15, 17, 15 |

It shortens each bad period, but **the shards still return**: without them the node needs little CPU, and its ticks are on time. For the same reason, a node that is merely the busiest would pass its load to a peer, which would
then be the late one. Nothing that the nodes exchange says whether a peer could carry the load, and that case was not measured. The factor of eight was a guess. A safe rule needs each node's spare CPU time in the heartbeat, which is a protocol change.

**With all three nodes starved** by 12 busy loops each, in one run of 30 s per version, the present code moved three leaders and had a p99 of 29 s. With the lateness it moved none, at 12 s. So equal starvation can already
move leaders, and admission does not bound the latency under it. One run does not show that the lateness is safe.
