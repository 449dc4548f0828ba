# `backup` succeeded although the only generation manifest was missing

**Found by** an independent test of the operator's tools.

**Cause.** A location starts with a manifest in the shared prefix, which announces the generation's first one. Without that second one, the first counted as the newest. If it had the cluster's height, `backup` had nothing to do.
It likewise accepted the cluster's own location without the manifest that the chain records as verified.

**Fix.** A backup by command writes the announced manifest again. For the cluster's own location, which only the nodes write, the command waits for both manifests, and fails after its timeout.
Treating the state as damage in `Open` was rejected: a run that is interrupted between the two writes leaves it too, and that backup is valid.

**Test.** `TestBackupDoesNotPassAMissingGenerationManifest`.
