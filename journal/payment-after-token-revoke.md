# A token could pay after `token revoke` had returned

**Found by** the [outside check](outside-check.md), which saw 7 final payments that were sent up to 23 ms after a revocation. The manual allowed it.

**Cause.** The command returned at the commit, and each node learns of that a little later, or not at all while it is cut off.

**Fix.** A node submits only with a configuration that is [at most 10 s old](review-stale-round-trip-keeps-node-ready.md), which makes that a lease.
`RevokeToken` waits until each node reports the new version, or else for 10.5 s. A call with a shorter deadline succeeds and returns the rest of the
wait, which the command sleeps: failing it would make each retry start the wait again. A check at the shard's leader was not built, since a leader can lag too.

**Cost.** A revocation takes 10.5 s while a node is down or hosts no replica. It assumes that monotonic clocks differ in rate by under 5%.

**Test.** `TestRevocationWaitsOutANodeThatDoesNotConfirmIt`.
