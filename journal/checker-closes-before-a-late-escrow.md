# The checker closes its record before a late escrow ends

**Found** by one run of `TestScenarios/BlockLeadersOneWay`: "the escrow … is still open at the closing height". The escrow was funded at height 435 of 444, 2.1 s after its ID's time and about a second before the end. Its deadline was 6 s later.

**Cause, inferred.** The record was not kept, and the case was not reproduced. The workload cancels its calls, looks up every operation, and takes `STATUS_NOT_FOUND` for settled. But a cancelled call can still run, and a group's member waits before
its escrow is funded. Nobody then completes that group, so the escrow [is returned at its deadline](../docs/linked-transfers.md), which the checker did not wait for.

**Fix.** After the closing transfer, the workload looks up again the operations that had no outcome, and waits for any that is in escrow. If one ended above the closing height, it closes again. The rule is unchanged, and an escrow that never ends leaves
the record incomplete, which fails the test.

An independent reader found no broken promise in the log, but named a second possible cause: a lookup that wrongly misses an ordered escrow, just after a shard's handover. The new wait would have hidden that.
So the checker now reports `STATUS_NOT_FOUND` for an escrow at or below the known height: `TestLookupMayMissOnlyAnEscrowAboveTheKnownHeight`.

**Not established:** which cause it was, and whether the recent changes to cancellation in the router made such a late run more likely. No test forces this race.
