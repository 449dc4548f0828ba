# `up` waited for a revoked prover, and undid a replacement

**Found by** an independent test of the operator's tools.

**Symptom.** After the only prover was revoked, `up` waited for a prover for ever and wrote no `client.json`, so none could be added.
After one start with another `--base-port`, a restart put a replaced node's old address back on the chain.

**Cause.** Readiness required a reachable prover even if none could exist. A move of the ports pins every address in every config
directory, the nodes publish those at each start, and `issue --replace` did not update them.

**Fix.** Readiness needs a prover only while one is not revoked. The report suggested a timeout for every wait, but on a slow machine that
would call a cluster ready whose orderers are still starting; those waits print their cause and stay. `issue` updates the pinned address in the other directories.

**Tests.** `TestReadinessDoesNotWaitForARevokedProver` and `TestReplacementUpdatesThePinnedAddresses`.
