# An idle shard that did not return after its last block had expired

**Found by** an independent test of the shards. All three replicas of a quiet shard were stopped while its last block passed the cold
height. After their restart, with intact disks, they stayed one block behind for ever.

**Cause.** A commit record was written only with the next fsync, which a quiet shard never has, because the orderers resupply a lost one.
They do so only above the cold height. A replica then wanted a copy from a peer with a higher tip, and there was none. It read the
location only after such a copy. Every fault test ran under load, where the next body hides the missing fsync.

**Fix.** After a second without a save, the replica syncs its commits. And if no peer has had a store to copy for 3 s, it reads the expired blocks from
the location, which has them before they expire. That also recovers a shard that is already stuck, or whose disks are all old or empty.

The store's other unsynced writes need no outside source: memtables and unlisted files are rebuilt from the log, and a lost sync marker loses no record.

**A failed attempt** read the location at once. A node with an empty disk then replayed the history from block 1 before its peers were
connected, instead of copying them, which two existing simulation tests showed.

**Cost.** One fsync after each block that no other follows within a second.

**Test.** `TestIdleShardReturnsAfterItsLastBlockHasExpired`: a power loss with the location down, disks without the last commit, and empty
disks. All three hang without the fix.
