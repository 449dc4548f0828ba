# `status` reported a shard as stuck that paid through a relay

**Found by** an independent test of the live page. With one link between two nodes cut, every payment became final, and the page said "Payments are stuck".

**Cause.** A shard had a problem whenever its leader's report was missing. That had been true before forwards were relayed.

**Fix.** From cluster version 4 on, each replica reports whether it is connected to the epoch's leader. If one is, the shard has no problem, and only the leader's node is listed as unreachable. Relaying the
leader's report instead would have hidden the cut link.

**Cost.** Through such a node, a problem that only that leader knows of was not shown, which is [fixed too](status-hides-a-stalled-relayed-shard.md). **Tests.** `TestShardWhoseLeaderIsReachedThroughARelayIsNotStuck`, `TestReplicasReportWhetherTheyReachTheLeader`.
