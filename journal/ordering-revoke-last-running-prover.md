# The last running prover could be revoked without `--force`

**Found by** an independent test of ordering. It stopped one of two provers and revoked the other, and no transfer became final.

**Cause.** The guard counted stopped provers, which stay in the configuration for ever.

**Fix.** Only running provers count, unless the revoked one is stopped itself. The guard covers only the shards that it serves, so a shard
that has no prover already blocks no other revocation. There is no cost.

**Test.** `TestLastRunningProverIsNotRevoked`.
