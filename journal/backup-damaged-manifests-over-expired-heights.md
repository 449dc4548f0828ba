# Damaged manifests that alone listed an expired height stopped the upload and cold reads

**Found by** an independent test of backup, on real processes.

**How it showed.** After five transfers and `archive --height 5`, the four manifests of height 5 were truncated and the cluster restarted. Payments continued, but nothing was uploaded and
every old receipt was unknown, although all chunks were intact. The error suggested removing the manifests. After that no command recovered the cluster, and a restore gave height 4 of 6.

**Cause.** A cycle that [the earlier fix](backup-two-damaged-manifests.md) left. The upload continues from the last intact manifest, so it needs the expired block 5. Cold reads need the verified manifest, which was
damaged, or an intact later one, which only the upload writes.

**Fix.** Each node rebuilds the verified manifest in memory. From the last intact one, it searches `blocks/` for chunks whose entries lead to the verified chain hash in the configuration.
Names alone would not do: a writer that loses a race leaves chunks at the same heights, possibly of another history. The error no longer suggests a removal, and the manual says when one is right.

**Rejected.** Doing this in `openVerified` is shorter, but expiry would then trust chunks that no manifest lists, and the search would have the 4 s of a cold read, for a directory of up to a million names.

**Cost and limits.** Only with such damage, each node lists that directory and reads those chunks once. It needs cluster version 4, which records the chain hash. Manifests that were removed are not rebuilt,
and `set-history` and `restore` do not search, so a cluster that such manifests have also fenced needs intact copies.

**Tests.** `TestRestartedClusterUploadsPastDamagedManifestsThatAloneListExpiredHeights`, `TestRebuildManifestAcceptsOnlyTheVerifiedChain`.
