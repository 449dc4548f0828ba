# After lost history, `archive` freed nothing

**Found by** an independent test of the operator's tools.

**How it showed.** After an archive and the loss of the location, the next `archive` timed out, and `status` showed no problem: 5 of 5 runs.

**Cause.** Each expiry first searched for the height that is as old as the retention. After an archive or a restore that height is cold, so the search read the location, and failed at the lost range. The requested height was then ignored.

**Fix.** A time before the cold height's needs no search, since its result cannot raise that height. Every remaining search asks only the orderers, whose outage `status` reports already.
Reporting its failure as a problem of the expiry was rejected: it would outlast a short election by up to 10 minutes.

**Test.** `TestRequestedExpiryPassesLostHistory`.
