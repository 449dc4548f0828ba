# One blocked write delayed the next election by minutes

**Found by** an independent review of the timeouts. After a 12 s outage of the orderers' disks and links, five healthy orderers had no leader for up to 100 s.

**Cause.** The whole length of one blocked write entered the estimate of the disk's delay, which had no cap. A pre-vote that the partition lost then stored a countdown of
6 to 12 times that length, and nothing shortened it.

**Fix.** One write counts for at most the present estimate, or 500 ms, and the estimate ends at 8 s. On each tick the wait between campaigns, the wait for a
new term's candidate and the leader's quorum period shrink to what the present delays call for. A pre-vote is repeated as soon as a majority is heard again.

**Cost.** After a lasting slowdown of the disks, the estimate needs a few writes to follow.

**Test.** `TestElectionFollowsAnOutageOfAllDisksAndLinks` had no leader for over 20 simulated seconds without the fix. On real processes, a transfer was final 1.0 s after the outage.
