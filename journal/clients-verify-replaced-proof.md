# `verify` vouched for a prover key that it had not checked

**Found by** an independent test of the clients.

**Symptom.** Evidence whose proof had been replaced by one from a new key passed `pollard verify`, which printed that key under
"Verified against the chain hash". The payment's own fields could not be changed this way.

**Cause.** The chain hash covers a block's header and not its proof, and an offline verifier has no list of registered keys.

**Options.** Hashing the proof into the chain would not help any existing evidence. A flag for trusted keys leaves the default wrong.
Neither adds assurance: a trusted chain hash already means that the orderers accepted a proof of that header.

**Fix.** `verify` no longer prints the key, and `evidence.Fact` no longer holds it. `pollard audit` checks keys against the chain's configuration.

**Cost.** The undocumented field `prover_key` is gone from `verify --json`. Evidence with a replaced proof still verifies, with the same facts.

**Tests.** `TestEvidenceOfAHoldEndingShowsOnlyVerifiedAndCompleteFacts`, and `TestReleaseFixtureEvidenceVerifies` for old evidence.
