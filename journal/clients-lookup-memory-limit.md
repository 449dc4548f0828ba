# A small node could never answer a large lookup

**Found by** an independent test of the clients.

**Symptom.** An idle node with the budget of a 512 MiB container answered HTTP 429, "retry later", to every lookup of 6,000 splits of 64 credits.

**Cause.** The details of that one request exceeded the token's whole share of memory, which failed the call.

**Fix.** Every receipt has its status. The details are added in request order for as long as they fit, as they are left out after a slow read.

**Test.** `TestLookupLeavesOutTheDetailsThatExceedItsMemory`.
