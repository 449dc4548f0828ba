# A replica's rebuild needed space for all expired history

**Found by** a review of [the rebuild](damage-on-every-replica.md).

**How it showed.** In a simulation, no rebuild deleted a block before it was installed. The space check counts only the damaged store, which holds the retention. On a disk that is sized for
that, a rebuild would fill the disk, abort and start again for ever. That consequence was read, not run.

**Cause.** A replica tells its store the cold height only once it has every block.

**Fix.** The rebuild does so at each tick. The store then deletes expired blocks after each local snapshot, as it always does.

| Option not taken | Why |
| --- | --- |
| Count the expired history in the check | The shard would stay down on a disk that is large enough for it |
| Start from the location's snapshot | Far faster, but blocks within the retention would then need the location |

**Cost and limits.** The rebuild still replays from the genesis. It needs the retention and the blocks between two local snapshots.

**Test.** `TestRebuildDeletesExpiredHistoryAsItReplays`.
