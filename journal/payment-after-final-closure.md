# A payment sent after a closure's final receipt could arrive

**Found by** a review of the documented limits. It was not reproduced on a cluster.

**Cause.** The payer's leader refuses a closed payee from its own view of the chain. `CloseAccounts` waited one second for every leader to
see the closure, and then answered final in any case. A leader that was further behind would still pay the account.

**Fix.** The call waits for all leaders until its deadline. Without every confirmation it answers `STATUS_UNKNOWN`, and a resend waits again.

**Rejected.** Confirming the height for each payment would add a round trip to the orderers to all of them.

**Cost.** While any shard has no leader, no closure gets its final receipt from that call. Lookups, reads and the feed show the closure as
soon as it is ordered, so they do not give this guarantee.

**Test.** `TestClosureIsFinalOnlyOnceEveryLeaderHasSeenIt`.
