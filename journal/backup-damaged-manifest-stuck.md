# A damaged newest manifest stopped the upload

**Found by** an independent test of backup.

**How it showed.** After a truncated manifest and a restart, no node uploaded again.

**Cause.** Only a writer that still had that manifest in memory could pass it.

**Fix.** After three polls that find damage, its predecessor stands in for it, and the cluster writes the next number. A takeover always follows a probe,
so a predecessor that is a probe fences the cluster instead.

**Cost and limits.** A cluster whose own answer to a probe is damaged fences itself. Two damaged manifests in a row needed [another fix](backup-two-damaged-manifests.md). A damaged first one, and a damaged takeover or
reclaim of this cluster still need the object's repair by hand.

**Tests.** `TestRestartedClusterUploadsPastADamagedManifest`, `TestDamagedSuccessorOfAProbeFences`.
