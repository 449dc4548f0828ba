# `status` had no problem with invalid certificate files, or without any prover

**Found by** an independent test of the operator's tools, which truncated an `identity.pem`, and revoked the only prover of an idle cluster.

**Cause.** A failed reload reached only the log and a metric. A shard without a prover was reported only as part of a stopped prover's problem.

**Fix.** A process's report has the error of its last reload, and `status` lists it. It also names the first shard whose provers are all revoked.

**Cost.** One more field in a peer message, so invalid files are reported only from cluster version 4 on.

**Test.** `TestStatusNamesInvalidCertificateFilesAndAShardWithoutAProver`.
