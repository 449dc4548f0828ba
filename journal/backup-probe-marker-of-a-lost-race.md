# A probe that lost its race left a marker on an ordinary manifest

**Found by** an independent test of backup, by reading the code.

**How it showed.** In a unit test, a probe lost the race for manifest 2 to an upload. With manifests 2 and 3 damaged, the location looked like a probe and a takeover, which fences the cluster.

**Cause.** The restore wrote [the marker](backup-two-damaged-manifests.md) before the probe, and no object is ever deleted.

**Fix.** It writes the marker after the probe. The marker must precede only the takeover, and a restore that cannot write it does not take over.

**Limit.** A real probe and the cluster's answer still fence if both are damaged, since they look like a takeover.

**Test.** `TestProbeThatLosesItsRaceLeavesNoMarker`.
