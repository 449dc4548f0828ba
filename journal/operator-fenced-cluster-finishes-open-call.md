# A fenced cluster executed a waiting call and answered `STATUS_FINAL`

**Found by** an independent test of the operator's tools. A transfer waited in a paused node for a shard without a leader. A restored cluster
spent the same balance. The old cluster recorded its fencing, and made the transfer final 5 to 6 s later, in 3 of 3 runs.

**Cause.** The fence was checked only when a call or a batch entered. The router then forwarded it until its deadline, and passed on any outcome.

**Fix.** Two checks, for every call and stream that submits operations:

- Before each forward, the router asks the gateway. It forwards nothing while the node has a cause for fencing or has yet to read its location,
  and ends the submission within 1 s once the chain has the fencing. Only an operation that never left the node is refused.
- Before the last receipt of an executed operation leaves, the node repeats the check of the entry, and answers `STATUS_UNKNOWN` if that fails.

Both read the current state, so a reclaim needs no reset. The context that ends a revoked token's calls did not fit: it cannot hold a call and
then continue it, and it would end a stream before its receipts.

**Cost.** One closure for each submission, and a read of the fence state for each forward and response; not measured. After a pause or a move,
a receipt waits up to 3 s for the read of the location, and is unknown if new calls get `unavailable` then. An operation that became final just
before the fencing may be reported as unknown.

**Still open.** An operation that had left for its leader before its node knew of the fencing may still be executed and ordered. Its call gets
`STATUS_UNKNOWN`, but reads of the fenced cluster show it as final, like any other that the restored cluster lacks. Hiding outcomes from reads
would also hide which payments the restore has lost. Stopping the orderers is a change of validation, and was not tried.

**Tests.** `TestFenceHoldsAndEndsSubmissions`, `TestOpenCallOfAFencedClusterGetsNoFinalReceipt`, `TestOpenStreamOfAFencedClusterGetsNoFinalReceipt`,
`TestFinalReceiptWaitsForTheReadOfTheLocation`, and for the open part `TestKnownBugLookupInAFencedClusterShowsAnOperationAsFinal`.

**From cluster version 5 on,** [the seal](seal.md) replaces this fence, and its tests replace the expected failures.
