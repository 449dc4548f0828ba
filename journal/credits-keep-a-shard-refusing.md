# Credits alone kept a shard refusing its own payments

**Found by** a review of the tests' history. Seeds 223, 303 and 443 of `TestSlowSeedsWithOneBlockPerProof` ordered no new transfer of one shard for over 90 s. Seed 127 no longer showed it.

**Wrong guess.** It was listed as a stall. In seeds 223 and 303 the shard ordered a block every second throughout, and refused the transfers as `overloaded`.

**Cause.** With one block per proof, any waiting block counts as a full proof, so `prover_wait` refused operations. Credits open blocks regardless, which kept the provers congested with nearly empty blocks.

**Fix.** `prover_wait` admits an operation into a block that is open anyway, while the whole backlog is below half a proof's weight. That needs no further proof, and heavy load is refused as before.
The three seeds were within 90 s after this change alone. A later sweep of 24 seeds found no longer wait.

**Cost.** None measured. **Test.** `TestOperationJoinsAnOpenBlockOfCreditsWhileProversAreCongested`.
