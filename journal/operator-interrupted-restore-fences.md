# An interrupted restore fenced the old cluster and left no new one

**Found by** code review, and shown by an independent test of the operator's tools.

**How it showed.** After SIGINT while `restore` copied the data to the replicas, the old cluster started fenced. The error did not say so.

**Cause.** The takeover preceded the writing of the processes' data.

**Fix.** The takeover is the last step before `cluster.json` is written, and a later error says that the location may have changed owner.

**Cost and limits.** The two writes [cannot be atomic](backup-restore-drops-location.md).

**Tests.** `TestRestoreThatFailsWhileWritingTheClusterFencesNothing`. A lost response needed [another fix](restore-loses-its-last-response.md).
