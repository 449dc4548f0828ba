# A lack of file descriptors or memory in a read stopped the node

**Found** by reading the code after the fix of passing I/O errors. In the simulation, one lookup during an `EMFILE` stopped the node.

**Cause.** `storage.handleError` stopped the process for every error that was not damage.

**Fix.** `EMFILE`, `ENFILE` and `ENOMEM` fail only the lookup or query. After any other read, such as a leader's duplicate
check, the replica closes its store and opens it again 2 s later, without a copy. Those callers rely on a closed store to
discard incomplete results, so leaving it open could have executed a resend twice. A copy from a peer is postponed.

**Cost and limits.** Such a leader loses its epoch. A write to the store or background maintenance that gets these errors still stops the node.

**Tests.** `TestNodesOutlastReadsThatLackResources` and `TestCopyOfAStoreOutlastsALackOfFileDescriptors` in test/simulation.
