# After lost history, a restore could not end below the location's height

**Found by** an independent test of the operator's tools.

**How it showed.** A location had lost its first chunk long ago, and then a recent one. The `--discard-above 6` that the refusal named was refused too, in favour of `--discard-above 0`.

**Cause.** A restore below the location's height does not continue the location, so it replayed from the genesis, into the old loss.

**Fix.** If the location has a lost range below the restored height, the restore starts from a snapshot and continues the location. The new generation's first manifest ends at the restored height, with a shortened last chunk if needed.

| Option | Verdict |
| --- | --- |
| Copy the needed objects to a new location | Rejected. It needs a flag, and the time to copy all history |
| Always continue the location | Rejected. Today a mistaken `--height` can be undone by another restore, since the later blocks stay listed |

**Cost.** In this one case the later chunks stay in the location, but only the earlier generation's manifests list them.

**Tests.** `TestRestoreBelowTheLocationsHeightStartsAboveLostHistory`, and on real processes `TestRestoreDiscardsAboveAGapAfterLostHistory`.
