# A restore fails if its location is full

**Found by** a review of [the fix](backup-restore-drops-location.md) that stopped taking every failed write for write protection. **This is open on purpose.**

**Cause.** A restore writes a probe and a takeover, a few kilobytes each.

| Option, considered but not built | Why not |
| --- | --- |
| With `--generation`, treat a full location as write-protected | The flag is also the advice against [a repeated generation](separate-locations-issue-one-generation.md), so it is no consent to skip the fencing. The old cluster can read a full location, and would find no takeover there. A refusal would become two clusters that spend the same money. A live cluster's upload also lags on a full location, so the restore would silently lack its newest payments |
| A reserve file that the restore deletes | The old cluster's next chunk or another user of the file system takes the space first. A bucket's key need not be able to delete |
| Write the takeover later, from the restored cluster | Both clusters pay until then |

The error of a full directory now names both ways out: free some space, or stop the old cluster and restore from a copy. Nothing is fenced by the failed attempt.

**Test.** `TestKnownBugRestoreFailsOnAFullLocation` is an expected failure.
