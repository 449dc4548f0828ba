# A restore from an earlier backup brought discarded blocks back

**Found by** the tests of the runbook, and at first only documented. A backup had blocks that `--discard-lost-blocks` later replaced. A restore from it asked only for the loss of the later heights.
It then had operations that the ledger had since reported as not paid, or had paid again under new IDs.

**Cause.** A substitute keeps its block's header, so both histories have one hash chain. The restore compared only heights and generations with the old cluster's location.

**Fix.** That location's manifest lists the substitutes. A writable restore is refused if it has reached the first block of one, and its own sources do not know that loss. The location itself, or `--discard-above` below the loss, restores.
As for heights, a location of an earlier generation than the sources does not count.

A flag that accepts the originals was rejected: the two ways out need none, and the operator could not tell which of the later resends to repeat.

**What remains.** With `--waive-location-check` and a lost location, or for a read-only copy, nothing shows the recovery. The comparison is by block number, so it also refuses a backup whose blocks an earlier restore has dropped,
if a later loss has the same numbers. A lost node that still runs answers lookups from its own copy (`TestKnownBugLostNodeReportsNoDiscardedPaymentAsFinal`).

**Cost.** No further read. **Test:** `TestRestoreRefusesABackupWithDiscardedBlocks`, whose manifests are amended; no test runs a real recovery before the restore.
