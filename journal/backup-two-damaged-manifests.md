# Two damaged manifests stopped the upload, and could hide a takeover

**Found by** a review of the limits of [an earlier fix](backup-damaged-manifest-stuck.md).

**How it showed.** In a simulation, the two newest manifests were truncated and the nodes restarted. No node uploaded again.

**Cause.** Only the direct predecessor could stand in for a damaged manifest.

**The obvious fix is wrong.** Two damaged manifests may be a probe and a takeover, so going further back would let the old cluster upload over the restored one. The old code did not fence
in that case either, which was the worse half of this bug. Fencing on any two would stop a healthy cluster for a fault of its location.

**Fix.** Before its takeover, a restore writes `probes/NUMBER`, whose existence alone says that this manifest may be a probe. The monitor goes back over up to 64 damaged manifests, and fences if one before
the newest has a marker. Otherwise it continues from the last intact one, but only in cluster version 4: an earlier release's restore writes no marker.

**Cost and limits.** One more write per restore. The upload still stops if every manifest or this cluster's own takeover or reclaim is damaged. Expired blocks that only the damaged manifests list needed [another fix](backup-damaged-manifests-over-expired-heights.md).
If the marker is lost too, the old cluster writes the next manifest, and the restored one fences itself.

**Tests.** `TestRestartedClusterUploadsPastTwoDamagedManifests`, `TestDamagedTakeoverFences`, `TestDamagedManifestsAreReplacedOnlyIfTheyHideNoOwner`.
