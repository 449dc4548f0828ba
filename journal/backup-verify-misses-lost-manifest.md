# The loss of the verified manifest failed cold reads silently

**Found by** an independent test of backup.

**How it showed.** Cold lookups gave `STATUS_UNKNOWN`, while `status` and `backup --verify` found nothing.

**Cause.** Readers opened only that manifest, and its error was discarded.

**Fix.** A reader falls back to the newest manifest, limited to the verified height, so the lost object is no longer needed. If that fails too, `status`
names it. `--verify` also reads the newest chain state.

**Cost and limits.** None in normal operation.

**Tests.** `TestLaterManifestReplacesALostVerifiedOne`.
