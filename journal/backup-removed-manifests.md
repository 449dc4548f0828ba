# Removed manifests cut a cluster off from its expired history

**Found by** a review of [the fix for damaged ones](backup-damaged-manifests-over-expired-heights.md).

**How it showed.** With the manifests of every snapshot removed, `set-history` failed on real processes, although all chunks and snapshots existed. The upload and cold reads stayed stopped.

**Fix.** `set-history` searches its own location for the chunks that lead to the verified chain hash, replays them, and writes one manifest with them and the verified snapshot. The nodes do not do that
by themselves, since missing manifests may be an unmounted directory or hide a takeover.

**Failed attempt.** The search first followed the check that the cluster continues the location. That check needs the chain hash at an expired height, and so a missing manifest. The search proves the same, and now goes first.

**Limits.** It needs cluster version 4, one remaining manifest of this cluster, and the same location. `restore` still uses only listed chunks, since it has no verified chain hash.

**Test.** `TestClusterRecoversFromLostManifestsStatesAndIndexTables`.
