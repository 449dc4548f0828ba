# A statement exceeded its token's memory by itself

**Found by** an independent test of the clients.

**How it showed.** On idle nodes of 256 MiB, a statement with 2,600 cross-shard credits failed with `resource_exhausted` on every retry.

**Cause.** Each chain record stayed reserved until the call ended, although only its timestamp was kept. Evidence with a distant anchor did the same.

**Fix.** Both read records in batches and release each: 512 at a time for a statement, 1,024 for evidence.

**Cost and limits.** More sequential requests to the orderers: by calculation up to 128 for a full page, and 64 for the longest evidence.

**Tests.** `TestFullStatementPageFitsASmallNode`, `TestLongestEvidenceFitsASmallNode`.
