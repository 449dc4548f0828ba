# The documented move of a location was refused

**Found by** an independent test of backup.

**How it showed.** `set-history` refused a copy that had just passed `backup --verify`.

**Cause.** A read-back after the copy had recorded a manifest that the copy lacked.

**Fix.** That of a [rolled-back location](backup-location-rollback-stuck.md).

**Cost and limits.** A copy is still refused once history has expired past its newest snapshot.

**Tests.** `TestLocationWithoutTheLastReadBackIsContinuedFromItsSnapshot`.
