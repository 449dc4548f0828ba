# A node followed a fork after the orderers had restarted

**Found by** the fix of [a fork below the compacted log](ordering-fork-below-compacted-log.md), in the simulator. Orderers with old disks continued without the only node that had
seen more, and restarted from a later checkpoint. That node then returned and followed the fork.

**Cause.** A node stored only a log position, and the orderers kept the terms of compacted entries only in memory.

**A second cause.** The first plan was only to store those terms. But a position does not identify a history. Stop the cluster, copy the disks, run, and put the copies
back: both runs elect a leader in the same term. `TestNodeDetectsAForkInTheSameTerm` shows that fork, which needs neither a compaction nor a further restart.

**Fix**, from cluster version 4 on:

- A node fsyncs its height, chain hash and configuration version with its position, in the padding of the same slot. Its reports and its snapshot requests carry them.
  An orderer that has passed the position without that state halts, before it sends any data.
- Checkpoints and snapshots have the first and last index of the last 4,096 terms. They show losses that change no hash, such as an epoch, and those at expired heights.

Only a verified orderer at or after the node's position compares. Any other may be diverged or superseded, which it repairs by itself.

| Option, considered but not built | Why not |
| --- | --- |
| The node queries the chain before it accepts a snapshot | No node could start while every orderer is copying its chain |
| A random jump of the term after each full restart | It misses a diverged state, and is only probable |

**Cost.** One read of the stored chain when a node starts or reports from far behind. A node that catches up fsyncs also for updates that do not raise its position. A checkpoint grows by one small record for each term.
Not benchmarked.

**What remained.** A fork within one term was missed if the node's height had expired, if every orderer was copying its chain, or if it changed no block.
[The leader's incarnation](ordering-fork-of-config-changes.md) now shows those.
A halt ends with a restart while that node is down.

**Tests.** `TestNodeDetectsAForkBelowTheCheckpointOfRestartedOrderers`, `TestNodeDetectsAForkInTheSameTerm`, `TestNodeDetectsALostConfigChange` and `TestNodeDetectsALostEpochBelowTheCheckpoint`.
The last one first passed with the stored terms removed, because the checkpoint's own position proved the fork. It now ends with a checkpoint of a later term.
