# A reclaim reported a refusal although it had taken the location

**Found by** an independent test of the operator's tools. S3 stored the manifest and lost the responses. The command failed with `failed_precondition`, and both clusters stayed fenced.

**Cause.** Every error of the location had that code, which promises that the call has had no effect.

**Fix.** A failed write of the reclaim's manifest, or a failed read after it, is `unavailable` and says that the reclaim must be repeated. The command repeats it by itself, and then finds its own manifest.

**Test.** `TestReclaimRecordsTheSettingsOfItsOwnCluster` loses the first response.
