# The leader of a bare majority stayed although it lost large packets

**Found by** a review of [the fix for such leaders](ordering-leader-without-replication.md). With two orderers down, the simulated cluster ordered nothing for as long as the fault lasted.

**Cause.** The other two need the leader's vote, and its log is longer by the entries that it cannot send. So it did not even step down.

**Fix.** It steps down if two others can lead and have every committed entry. It then votes as if it lacked the uncommitted entries of its own term. That is safe because only it could have
counted its copy of them: a later leader counts a copy only together with an entry of its own term. The exception ends with any change of the log, and with a restart. No message or file changes.

Truncating the log was rejected, since the raft library has no such operation. Without the condition on committed entries, a follower that downloads a large snapshot would
depose one leader after another, and restart its download each time.

**Cost.** If all five orderers stall, the leadership can move three times in a row instead of twice.

**Tests.** `TestLeaderOfABareMajorityThatLosesLargeMessagesIsReplaced` and `TestStalledLeaderVotesForNoLogThatLacksACommittedEntry`. The second first passed with its rule removed, because the nodes' reports are another guard; it now drops them.
The Spin cases `stalls`, `stalls-four-terms` and `stalls-five-orderers` hold in 578,236, 12,374,830 and 15,831,361 states, and `without-retained-commit` forks.
