# A long statement timed out with a rate-limited token

**Found by** a tester's reading of the code. With a limit of 200 reads a second and `--timeout 10s`, `pollard statement` failed after three pages, one from each node: "retry in 29.926s".

**Cause.** A page is charged after it is read. The command asks for 8,192 entries, so the next page had to wait longer than its timeout. `IterateHolds`, `audit` and `backup` also ask for fixed sizes.

**Fix.** The node shortens a page of entries, holds or raw blocks to 5 s of the token's rate, which serves every client. `ListBlocks` is unchanged: no command pages through it.

**Cost.** More pages for a token with a low rate. Concurrent pages add up: `audit` and `backup` fetch five at a time, and [needed another fix](backup-times-out-with-a-rate-limit.md).

**Test.** `TestPageTakesAFewSecondsOfTheRateLimit`. The same command then printed all 30,000 entries in 44 s.
