# A restore took its own probe for a live cluster

**Found by** a tester's reading of the code, and reproduced with a store that refuses writes below `probes/`.

**Cause.** With `--generation`, the refused marker counted as a write-protected location, and the restore went on from the manifest before its probe. It then found the probe, and reported "a live cluster".

**Fix.** A location that has accepted the probe is not write-protected. The restore fails with the marker's error, and fences nothing.

**Test.** `TestRefusedProbeMarkerIsNotReportedAsALiveCluster`.
