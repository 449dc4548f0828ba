# Rebuilding a shard from the location

**Problem.** With all three stores of a shard deleted, the shard stayed down although the location had every block. Only a *damaged* store read unexpired blocks from there. An empty one asked its equally empty peers for ever.

**First step.** Any replica now reads its next blocks from the location once no peer has been ahead of it for 3 s, 32 at a time and concurrently. That also serves the learners of a [repair](shard-repair.md), and a last survivor that lacks the tip.
But a replay from the genesis reads every block that the shard ever had, which is 345,600 for each busy day.

| Option for a long history | Verdict |
| --- | --- |
| Install the newest snapshot, as a restore does | The store then has none of those blocks, while the chain's cold height says that the cluster does. `set-history` would accept an empty location, and nothing could fill it |
| Install the last snapshot below the cold height, and replay the rest | It keeps that invariant, but replays the whole retention: 2.4 million blocks by default |
| **Have the cold height raised to the snapshot, as `archive` does, and then install it** | Chosen. The expiry also checks first that the location has every object. The price is that all other shards read their history up to that snapshot from the location too |

Because of that price, the snapshot is used only if it is over 2,048 blocks ahead, and if every other copy is open and behind it too, or on a dead or lost node. A first draft asked only whether some peer could supply a copy. An empty node that
started before its peers would then have expired the history of the whole cluster, which `TestEmptyReplicaWaitsForPeersThatAreOnlyDown` now excludes. The replay runs meanwhile, so a location that cannot expire only costs time.

**A wrong guess.** The first test passed without any snapshot, because the replay of so short a history won the race against the expiry. It now makes the first chunk unreadable.

**Not measured:** a large shard. **Not changed:** replicas that are all *damaged* still [replay from the genesis](damage-on-every-replica.md).
