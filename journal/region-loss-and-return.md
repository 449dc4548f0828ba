# The seconds after a region's loss, and the refusals at its return

## Problem

The [national peak](national-peak.md) left two events untraced: 12 s of high latency after the loss of the ordering leader's region, and 130,000 payments that were refused after its return.

## Rigs

Three regions in network namespaces, as in [regions](regions.md), with Reno, packets of 60,000 bytes and **sleeping provers**. The callers of region a were not cut off with it. A temporary build logged each block's stages, each tree and each move of a stream.
The rigs had 10 to 20 cores of a machine on which other work ran, so counts are more reliable than latencies.

| Rig | Keeps from the whole target | Worst second of the loss, ms | Showed |
| --- | --- | --- | --- |
| 3 nodes; 3 shards of 15 million accounts, 46,000 a second | The load and state of a shard | 1,325 | Tree builds from the third second on |
| 12 nodes; 64 shards, 9,000 a second | The number of shards | 1,495 | The refusals: 0.4 s of the returning region's payments |
| 3 nodes; 6 shards, 110,000 a second, one payee with 45%; workers 90% busy after the loss | The hot shard, and jobs of 3 MB | 1,850 to 2,350 | Jobs that time out |
| 3 nodes of 4 cores; 8 shards, 125,000 a second | The load of a node | 1,529 | Region b at 3.3 cores, against 1.8 before |

**No rig had the 12 s.** Its largest cause appeared only in the logs of another whole run, on 030c117e: 24 nodes, proofs of 405 ms, and region a cut off for 36 s.
There the calls of 39 took up to 3.6 s for 4 s after the loss, and 1.4 to 1.8 s for 12 s more. The return took up to 4.9 s for 8 s, and 278,000 payments were refused.

## The loss

| Cause | Evidence | Change | Its own gain |
| --- | --- | --- | --- |
| **All shards of a region had their successors in one other region** | All 24 new leaders were in c, which then led 40 shards to b's 24. Its nodes sent 100 MB/s, and b's 55. The loss of b would have given 48 and 16 | Placement balances the successors by zone | 32 and 32 after any loss, and 3 to 5 shards on each node |
| c's provers were short, so jobs went to b over connections that had carried nothing | 105 jobs timed out in the first 3 s. In the third rig one such proof took 1,336 ms instead of 470, and nine later blocks waited for it | Nodes pad their connections to distant provers up to a window of 2 MiB | Third rig, two alternating pairs: 4 and 4 lost jobs before, and none after. Worst second 1,852 and 2,357 ms before; 1,742 and 1,753 after |
| Every survivor built about three standby trees, one after another | The busiest nodes were 85 to 90% busy for 12 s, and 75 to 85% afterwards. A tree takes a core for 2.5 to 3 s | No standby starts while the followers are no majority, since no failover could use it | 0.4 to 0.6 cores less on each survivor for 8 s, in the fourth rig |
| All callers of a went to b, the nearest | b served two thirds of all calls, but is sized for half | The Go SDK uses all regions while fewer than half of the nearest one's nodes are usable | b and c use equal cores: see below |

The placement spread each *leader's* shards over different nodes, and its test had the zones in rotation. A topology file that lists one region after the other put all those nodes in one region.
The new pass only reorders followers, and keeps the old rule, so the previous release does not undo it. With more zones than replicas, or two nodes in a zone, the balance is only partial.

| Cost | |
| --- | --- |
| Padding | About 4 MB for each pair of a node and a distant prover, once for each connection: 2.5 GB at the whole target |
| No standby | While one of three replicas is down, a handover may wait for a tree |
| Callers in all regions | Half of the orphaned callers' reads take 30 ms longer |

## The return

All refusals went to the callers of the returning region. The others' worst second was 1.9 s.

1. The SDK took a node for healthy as soon as its height changed. But a node whose view is over 10 s old must confirm tokens first, and refuses payments as `unavailable` until it has the whole stream.
2. Its replicas then replayed their blocks at 130 MB/s, on 95% of its cores. It shed the calls as `overloaded`.
3. The first such node was the only near one, and got the calls of its whole region.

A node now sets `avoid` while its view is stale, and while its replicas catch up after an outage. `/readyz` has only the first condition, since a load balancer has no fallback if all nodes catch up together.
That still left 151 of 1,258 refusals in the second rig: callers reached a node before it had reached an orderer. Setting `avoid` on every stale node would send all callers to the first node after an outage of the orderers.
So the SDK itself avoids a returning node whose height is over a second behind the others'. Two further runs then had no refusal.

| Third rig, one run each | Refused | Worst second of the return for a's callers, ms |
| --- | --- | --- |
| Before | 14,891 | 2,742 |
| With `avoid` | 0 | 1,003 |

## Release 5 against all changes

One node in each region, those of b and c on 2 cores each. 6 shards of 15 million accounts, 60,000 payments and 120,000 reads a second, proofs of 330 ms, and region a cut off for 14 s. Two alternating pairs, with the data on tmpfs.

| | Release 5 | With the changes |
| --- | --- | --- |
| Cores of b; of c, from the third to the eighth second | 1.8, 1.7; 1.6, 1.5 | 0.9, 1.0; 0.9, 1.1 |
| Cores of b; of c, later | 1.2, 1.1; 1.0, 0.9 | 1.0, 1.1; 1.0, 1.1 |
| The calls' p99 in the worst second of the loss, ms | 1,471; 1,422 | 1,442; 1,537 |
| From the third to the twelfth second | 1,039; 966 | 918; 877 |
| After the return | 3,241; 856 | 918; 909 |

The first two seconds are unchanged: they are [the failover itself](losing-the-leader-region.md#what-remains). This rig has nothing for the placement to change.
An earlier series on the fourth rig had worse latencies with each change, up to 3.5 s with refusals, while the CPU time of every process fell and no log showed an event. We attribute that to the machine's other work, but did not show it.

`BenchmarkRegions` now has this fault. It needs root and 12 cores:

```sh
go test ./test/faults -run NONE -bench 'Regions/region_a_cut_off_from' -benchtime 1x -v -sysctl "$PWD/deploy/sysctl/pollard.conf" -region-mtu 60000 \
  -region-nodes 1 -region-node-cores 2 -region-shards 6 -region-accounts 93000000 -region-rate 60000 -region-proof-time 330ms -region-workers 10 \
  -fault-phase 14s -generator-flags '--interface grpc --whole-calls --batch-interval 2ms --checked-accounts 100000'
```

## The whole target with these changes

One run each, with other changes between them, on different hosts. The proofs were quicker in the second, and its cut lasted 25 s instead of 36.

| | 030c117e | After 08af4bd5 | Goal |
| --- | --- | --- | --- |
| Proof p50; p99, ms | 405; 543 | 368; 490 | |
| Final p99 of single calls; of calls of 39, with the faults, ms | 1,332; 2,527 | 1,152; 1,894 | 900; 1,200 |
| Refused payments | 278,346 | **0** | 0 |
| Worst second of the loss, for calls of 39, s | 3.6 | **2.9** | 2 |
| Of the return | 5.0 | 1.7 | 2 |
| New leaders in b; in c | 0; 24 | 8; 16 | |
| Jobs that timed out in the first 3 s | 105 | 4 | |

**The loss still misses its goal.** The orderers had a leader 0.15 s after they noticed the cut. The first new shard leaders in b followed 0.17 s later, but those in c only after 0.45 s, all at once. Their claims probably waited in the log behind the
resent runs, which must all reach c through a window of 4 MiB. A larger window was not tried. The hosts also withheld 30 to 46% from one of the three remaining orderers, all of which each commit then needs, and 20 to 26% from a node in b.
That node's region had the slowest blocks, and a second peak of 2.3 s came 6 to 8 s after the cut.

## The steady tail

| Step of a payment, with the ordering leader in a | Least one-way times, ms | Taken |
| --- | --- | --- |
| Forward to the shard's leader | 0 to 35 | The same |
| Replicate | Beside the proof | |
| Prove | None, within the region | |
| Propose | 0, 15 or 30 | The same |
| Commit | 30 | The same, and up to 8 for the batch |
| Learn, in the caller's region | 0, 15 or 30 | The same, and an fsync |
| Answer | None: the caller's node watches the chain | |

The longest path has 110 ms. With the block's 250 ms the floor is 360 ms above the proof, and the first two rigs had a p99 of 405 and 420 above it. **No round trip is wasted, and the goals were not reached.**
In the run of 030c117e, quiet seconds had a p99 of 980 to 1,100 ms in single calls and 1,100 to 1,300 in calls of 39:

| Phase, ms | p50 | p99 | Floor |
| --- | --- | --- | --- |
| The proof | 405 | 543 | 200 on an idle core |
| The job's way to its prover | 39 | 243 | 3 for 3 MB at 10 Gbit/s |
| Ordering | 93 | 318 | 30 to 90 |

With those proofs the floor of a single call's p99 is already about 880 ms. The slow deliveries were those of the nodes from which the host withheld most: a mean of 140 to 280 ms at 25 to 45%, against 50 to 70 ms at under 5%.
In the rigs, ordering and replication rose together by 200 to 500 ms in many seconds, and that ended with the data on tmpfs. So that was the shared disk. Garbage collections did not show.

| Not built | Would save | Why not |
| --- | --- | --- |
| Followers infer the commit from their own and their neighbours' acknowledgements | 30 ms | A read relies on the leader's commit index covering all that any node has exposed |
| A prover starts from the headers, while the witness is in transit | 40 ms, and 200 at p99 | Only the stand-in could: a real proof needs its witness |
| Credits wait in the inbox while provers are short | Half of the proofs after a failover | Every declined payment makes its shard consume the inbox, so only a load without any would gain |
| A paced replay | Some of the 1.9 s of the other regions | Their nodes sent 134 MB/s, but 100 of that was the placement's fault |

## Wrong guesses

- We expected the 12 s from the tree builds or from the hot shard, and built four rigs for them. With one node in each region, none could show the placement. One look at the names of the new leaders did.
- We took the provers' mean utilization of 54% after the loss for enough. It hid one region without a spare worker.
- The SDK first counted removed nodes for their region, which would have spread a long-lived client's reads for good.
- The first form of the catch-up flag had its own timer. That shifted the simulation's random numbers, and two tests failed. One had not ensured that a copy ends before the replay beside it, and now does.

## Tests

`TestSurvivingZonesLeadEquallyManyShards`, `TestWarmUpPadsOnlyIdleDistantConnectionsWithinItsBudget`, `TestNoStandbyStartsWhileTheFollowersAreNoMajority`, `TestAllRegionsShareTheCallsOfOneThatHasFewUsableNodes`,
`TestReturningNodeIsAvoidedUntilItHasCaughtUp`, `TestNodeIsCatchingUpFromAnOutageUntilItHasReplayedItsBlocks` and `TestReturningNodeGetsNoCallsWhileItsHeightIsOld`.
