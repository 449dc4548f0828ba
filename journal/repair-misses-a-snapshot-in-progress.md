# `backup --repair --verify` failed on a snapshot that was being written

**Found by** [an outside check](outside-check-of-losses.md): 7 of 22 runs after all of `shards/` was deleted. The runbook said to repeat the command.

**Cause.** The cluster had uploaded some parts of a snapshot before the damage, and listed it only after the repair had ended. The verification then read it.

**Fix.** If the verification finds damage, and the location has a snapshot that the repair has not seen, the command repairs again, in up to three passes.
Skipping a pending snapshot was rejected: the cluster may have read its parts back before the damage, and then relies on it.

**Cost.** A further pass reads the whole location again, as the manual repetition did.

**Test.** `TestUpdateRepairsASnapshotThatAppearsAfterItsRepair`.
