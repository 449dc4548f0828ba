# `GetRecentAccounts` went back behind the client's own read

**Found by** an independent test of the clients.

**Symptom.** A client saw a payment in a statement or the feed, and its next `GetRecentAccounts`, through a node that was a block behind,
showed the balance without it.

**Cause.** Only submissions, balance reads and lookups raised the client's observed height. Some responses had no height at all.

**Fix.** Every response passes through `observeResponse`, before the caller's handler sees it. `ListHolds`, `FindAccounts` and
`LoadReferences` now return a `height`. So do `CreateAccounts`, when it returns a loaded reference's account, and `GetTransfers`, when a
receipt shows a hold's ending or a refund.

**Cost.** A replica answers `ListHolds` and such lookups from its newest block, so the node asks the orderers once more afterwards. If they do
not answer, a lookup has the node's own height instead. That was at first too low for a hold's ending that another node's replica reported, so from
cluster version 4 on the replica's reply has the ending's height.

**Tests.** `TestRecentReadIncludesEveryEarlierRead`, `TestLookupWithoutAMajorityHasTheHeightOfAHoldEnding`, `TestReplicaReportsTheHeightOfAHoldEnding`.
