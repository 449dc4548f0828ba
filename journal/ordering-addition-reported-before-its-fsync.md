# A new node could be admitted before the orderers had synced its addition

**Found by** a review of [what remained](ordering-unreachable-new-node.md) of the admission of new nodes. It has not shown on real processes.

**Cause.** While no other node runs, a new one gets its first snapshot once all orderers have applied its addition. An orderer reported that one fsync before its commit index was durable. After a power loss in that
window, a recovery through the nodes would not wait for the new node, which may have exposed blocks.

**Fix.** An orderer's heartbeat says whether it has an applied addition, or an installed snapshot, that is not yet durable. No orderer admits a node by this rule while it or another one has.

Reporting an older digest meanwhile was rejected: the digest also serves the comparison of states, the revocations and the choice of a leader. Delaying the application would stop all later entries for that fsync.

**Cost.** A node that no other node vouches for waits one more fsync. An orderer of the previous release does not set the field, so the window closes once all are upgraded.

**Test.** `TestNewNodeWaitsUntilEveryOrdererHasSyncedItsAddition`. Its first version cut the power and read the disk, and passed without the fix: the simulator writes at once, and delays only the completion.
