# Small runs kept a leader that received no large ones

**Found by** an independent test of recorded requests, on real processes. The ordering leader received no packet above 8,500 bytes. Five shards sent a small run every 2 s, and the sixth ordered nothing for the 90 s of the test.

**Cause.** [The stall check](ordering-leader-without-replication.md) counts the runs that followers report as forwarded, and any run from anyone cleared every count. Its test had no other traffic.

**Fix**, from cluster version 4 on. A follower also reports the size of its last forwarded run. Its count is cleared only by a run that it has forwarded, or by one at least as large as those that it reported.

Clearing it only by that follower's runs was rejected. After a short loss, the node's direct resend arrives and the follower may never forward again, so the counts would depose a healthy leader.

**Cost.** A few bytes in each heartbeat. If two followers each lose two forwards of a run that is then abandoned, and none as large follows within 3 s, the leader steps down needlessly.

**Test.** `TestLeaderThatReceivesOnlySmallRunsIsReplaced`. In one run of the finder's script, the batch was final after 6 s, and all 20 small transfers were too.
