# A live cluster missed the probe

**Found by** an independent test of backup, and a review of the documented limits.

**How it showed.** With 400 ms per request, a restore fenced a healthy cluster and lost 8 to 15 final transfers. A cluster without access to
the location, or without continuous upload, was never asked.

**Cause.** Only the uploader answered, after reopening its writer with over 20 sequential requests. The location was the only channel.

**Fix.** Every node answers from its poll, by repeating the manifest. That needs no writer, orderer or replica. A writer now reads its chunks
concurrently. `restore` also calls `/healthz` with the chain ID at each API address that the backup records, and refuses if a node that may accept operations
answers. A bare TCP connection was rejected as the test: any other ledger on the same port would block a restore, and so would a fenced cluster or a
read-only copy.

**Cost and limits.** A restore waits up to 5 s for machines that are gone. A node of an earlier release does not give the answer.

[No fix is possible](backup-unreachable-cluster-is-not-fenced.md) for a cluster that reaches neither the location nor the restoring host.

**Tests.** `TestProbeIsAnsweredFromTheManifestAlone`, `TestFindWritableReturnsOnlyNodesOfTheChain`, and the refused restore in `TestImportedFrozenAccountCannotPay`.
