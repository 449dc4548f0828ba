# A reclaim with another location ended the fencing

**Found by** an independent test of the operator's tools.

**How it showed.** `set-history --reclaim --location NEW` succeeded after the restored cluster had paid, and both spent one balance.

**Cause.** Only the target location was checked, and an empty one has no obstacle.

**Fix.** The fencing records its manifest's number. A fenced cluster accepts only its own location, and only if that reaches the number, which also
excludes an unmounted directory and an older copy. The first fix of the [diverged cluster](backup-diverged-cluster-reports-uploaded.md) had documented this very
command as a way to give up lost blocks. That was wrong too, since a twin with those blocks may still run.

**Cost and limits.** A fenced cluster whose location is gone for good stays fenced. `pollard backup` and a restore continue its ledger if nothing has expired.
After a fencing by an earlier release, only an empty or another location is recognized.

**Tests.** `TestFencedClusterNeedsTheManifestThatFencedIt`, and the end of `TestRestoreTakesTheLocationOverOnlyFromASilentCluster`.
