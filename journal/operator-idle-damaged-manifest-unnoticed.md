# An idle cluster left its damaged newest manifest in place

**Found by** an independent test of the fixes to backup.

**How it showed.** 20 s after the newest manifest was truncated, `status` had no problem, and `restore` failed.

**Cause.** The idle poll shared its check with the writer, for which a wrong checksum is no error, since it is about to write the next manifest.
The test of [the earlier fix](backup-damaged-manifest-stuck.md) restarted the cluster.

**Fix.** The poll marks the known head as damaged and keeps its content, which makes the upload write the next manifest. Two options were rejected unbuilt.
Falling back to the predecessor would fence a running cluster whose answer to a probe is damaged. A write from the poll itself would let a node with
corrupt reads keep postponing the uploader's failover.

**Cost.** One corrupt read can cause one needless manifest and a change of the uploader.

**Test.** `TestIdleClusterSupersedesADamagedManifest`.
