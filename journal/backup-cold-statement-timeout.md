# A cold statement timed out

**Found by** an independent test of backup.

**How it showed.** A statement over 330 chunks exceeded its 30 s at 100 ms per request.

**Cause.** The chain records of a range took two sequential requests per chunk.

**Fix.** The pages of each level, and then up to 64 chunks or 8 MiB, are read concurrently.

**Cost and limits.** A page of a statement still does not end early at its deadline.

**Tests.** `TestRecordsOfManyChunksTakeFewRoundTrips`, on a simulated clock.
