# A rolled-back or copied location could not be continued

**Found by** an independent test of backup.

**How it showed.** After a failover to a replica that lacked the last read-back, no command resumed the upload. The documented move was refused
if a read-back followed the copy.

**Cause.** `set-history` demanded the one manifest and snapshot that the chain recorded.

**Fix.** It now goes back to the location's own newest verified snapshot, if that covers the cold height, and to the first manifest that lists it.
Taking the newest manifest was rejected, since its blocks would count as read back. Replicas load their cold spans again whenever the chain's snapshot changes,
because they may name a summary of the lost one.

**Cost and limits.** Each replica reads one descriptor per snapshot and start, and rewrites its manifest per snapshot. Blocks after that manifest are read back
again. A replica that was installed from the lost snapshot cannot answer some cold reads until the next one.

**Tests.** `TestLocationWithoutTheLastReadBackIsContinuedFromItsSnapshot`, `TestColdReadsFollowALocationThatHasLostItsNewestSnapshot`.
