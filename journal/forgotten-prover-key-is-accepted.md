# A prover key that version 3 had revoked and replaced could be registered again

**Found by** a review of [the fix for registrations](registration-undoes-revocation.md).

**Symptom.** After `finish-upgrade`, `cluster replace` accepted the revoked key beside a newer certificate, and its proofs counted again.

**Cause.** Version 3 overwrites a replaced prover's key, so a forgotten key looked like a new one.

**Wrong guess.** That no fix was possible. The old keys cannot be listed, but a new key can show its age.

**Fix.** `issue` writes the time into the key file, where a renewal of the certificate does not change it, and a registration sends it. `finish-upgrade` records its own time
as the bound for new keys if a key may have been forgotten: a prover has another key than in the genesis, or a bound on its certificates.

| Rejected | Why |
| --- | --- |
| Refuse the genesis keys that have left the configuration | It covers only the first key of each prover |
| Collect the keys from the chain's proofs | It reads every header, and misses a key that never signed |
| Set the bound in every upgraded cluster | The previous release's `issue` and `cluster add` would fail for a prover in each of them |

**Cost.** In a cluster with the bound, a new prover needs this release's commands, and a key that was issued after `finish-upgrade`.

**What that missed.** Version 3 can return a prover to its genesis key through API calls without `certificateNotBefore`, which the commands always send. The configuration
then has no trace of the key in between. [Enrollment IDs](enrollment-ids.md) close that: from cluster version 5 on, no key of an earlier `issue` can be registered.

**Test.** `TestProverKeyStaysRevokedAfterVersion3ReturnedToTheGenesisKey`.
