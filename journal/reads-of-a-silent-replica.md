# Reads kept returning to a silent replica

**Problem.** Above 12 nodes, a node monitors only those with which it shares a shard. Its routers learned of another's silence from a read's timeout of 200 ms, avoided the replica for 5 s, and then tried it again with callers' reads.

**Fix.** A replica that has completed no read between two avoidances stays last until it answers a probe: a query of no accounts at the shard's height. A router with reads sends one each second. The previous release answers it too, and a replica that lags does not.

| Option | Why not |
| --- | --- |
| Monitor every node | The heartbeats grow with the square of the nodes |
| Try the replica with a real read and a timeout of one tick | Some reads still wait, and a healthy replica in another region would never answer in time |
| Probes instead of the 5 s | A replica with a hung disk answers a probe from memory, and would cost reads 200 ms each second |

**Also.** Without zones, a lookup that the node's own replica could not answer went to the replicas in the order of the placement. Half of those for pending operations thus waited for a follower, which cannot know them. The leader now comes second.

**Tests.** `TestReadsKeepAvoidingASilentNodeThatSharesNoShard` in test/simulation, and `TestReadsPreferTheirZoneAndAvoidASilentReplica`.
