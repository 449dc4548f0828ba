# A region's return, and a killed node

At the [national peak](national-peak.md) a region's return was worse than its loss, and on one machine a killed node cost 250 ms against a goal of 150.

## The return

`BenchmarkRegions` ran with one node and 8 shards in each region, 60,000 payments a second and **sleeping provers**, on 7 cores of a busy host. Region a was cut off for 60 s. Two shards had 60% of
the load, and TCP's send buffers were limited to 1 MiB, so that the backlog took 7 to 18 s. Without those two changes the return cost no more than the loss.

| Code | Worst second of the loss, ms | Of the return | What the logs show then |
| --- | --- | --- | --- |
| Before, twice | 1,225; 1,231 | 1,559; 1,055 | The node in **c** counted as slow, and three or one of its shards moved to b and back |
| No shard returns to a node that catches up (first form) | 1,384 | 1,598 | The same |
| The final form of that, and the warm standby | 1,483 | 1,229 | The node in c counted as slow |
| The same with the padding below, twice | 1,316; 1,294 | 996; 929 | Only a's shards moved |

The host's load varied between the runs, and a normal second had 620 to 900 ms.

**Our guess was wrong, at least at this scale.** We had blamed shards that return to a node which still replays its other replicas. In three of those four runs the worst second came before any shard had returned. The whole target's
logs have the same sign, which we had passed over: four nodes in c counted as slow a second after the ordering leader's return.

A build that logged each move of a stream showed why. The only orderer of c lagged for a moment, so its node streamed from another region. That connection had never carried data, since
[the padding](regions.md#tcp) assumed that streams stay within a region. In slow start the first update took longer than the 125 ms after which a stream moves on, to the next cold connection. After three
such moves the node counted as slow. A change of the ordering leader can make that orderer lag, so this may also be a part of a region's loss, which we did not trace.

Orderers now pad their connections to distant nodes too, at about 2 MB for each. The orderer of c was then paused for 300 ms, in three alternating pairs of runs:

| | Cold | With padding |
| --- | --- | --- |
| Worst of the next two seconds' p99, over callers in a and c, ms (about 620 without a fault) | 960; 1,134; 934 | 685; 675; 740 |
| Balance read p99 in c over the run's 10 s, ms | 420; 584; 439 | 118; 103; 135 |
| Runs in which the node in c counted as slow | 3 | 0 |

Like all padding, this needs `tcp_slow_start_after_idle = 0`.

Two other changes were kept, since the code allowed what we had suspected. Each has a test, and **neither has a measured gain**.

| Change | Why |
| --- | --- |
| A shard returns only once no replica of the node has opened its store or replayed blocks for 5 s. A replica without progress for 3 s does not count | A replay keeps 10 MB of bodies in front of the forwards and acknowledgements of each peer |
| A standby counts as warm only once it has replayed the blocks that were committed during its tree's build | The leader stopped at the end of the build, which takes seconds for 15.6 million accounts, and the shard then waited for that replay |

The first form of the first change set `avoids_leading`, and needed no new field. But that also hides a replica from a leader that is stopping, slow or stalled, and slow links of a leader make its followers lag.
The status now has its own flag, which delays only a return.

Shards already return one at a time, since a node builds one large tree at a time. That, and the 5 s, probably explain the 19 to 21 s until nodes led again after a loss of power. It delays no payment.
A shard that has lost two replicas stops until one has opened its store, which [takes 3 to 6 s](state-first-copies.md#measurements) on faster cores and with cached files. That is unchanged.

**Open.** In these rigs a single orderer falls about 200 ms behind every 5 to 20 s without any fault, and that second's p99 rises by as much. Its loop does not stall. We did not separate its disk from
TCP, whose counters showed a few loss probes and closed windows. It was [later traced to BBR](orderer-lag.md).

## A killed node

We suspected the 5 ms for which forwards gather, and the budget of repeated reads. It was neither. A timeline of 250 ms showed that the new leaders led within 10 ms of their claims, and that only the killed
node's shards were late, all by the same amount. Their slowest payments took two block intervals and a proof.

Callers send single payments straight to the leader. After its death they resend them through another node, so the forwards have no age, and the rule that seals old forwards early did not apply. Whatever part
of that burst missed the shard's turn waited for the next.

| Option | Verdict |
| --- | --- |
| Postpone a new leader's first turn by a fixed time | No further proof, but it delays callers whose resends are quick |
| Seal early after each duplicate | Several proofs for each shard, when workers are scarcest |
| **Seal once, when duplicates of the previous leader's blocks have stopped for 20 ms** | Chosen. They arrive in the same burst as the lost payments |

`scripts/benchmark node-killed` with real proofs on an idle machine of 32 cores, three alternating pairs with two kills each. The host withheld under 2 s of CPU time in each run.

| | Before | After |
| --- | --- | --- |
| Worst second's p99, ms (about 600 without a fault) | 813; 819; 773 | **681; 657; 732** |
| Slowest payment, ms | 872; 878; 913 | 757; 737; 817 |

The node's restart costs up to 130 ms on that machine, where it takes cores from the provers. In an earlier series the host withheld 79 to 148 s in five of six runs, which showed nothing.
