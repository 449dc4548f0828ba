# A linked group that overflowed its block

**Found by** an independent test of the shards. With 40,000 holds expiring together and batches of 4,000 credits arriving, a valid
group of 64 splits with 64 credits each ended the leader with `block of shard 0 has weight 8224, above the limit of 8192`. The
resend then ended the next leader, which stopped every shard.

**Cause.** The sealer checked that a group fits into the open block, but not into a block that it had just opened. That block starts
with up to 4,096 credits and 1,024 expiries, which left 3,072 for a group of up to 4,096.

**Fix.** `openBlock` takes the weight to keep free, and ends only as many holds as fit beside it. Credits take at most half of a new
block, and so does the largest group. No rule of execution changes.

**Other panics.** The remaining ones in the state machine, the leader and the replica were read. They need 2^31 accounts or open holds
on one shard, or a broken invariant. The leader's checks before execution also read the payer of a group's member that admission had not
checked; they now take an unknown payer as empty.

**Cost.** Up to 1,024 expiries move to the next block.

**Tests.** `TestLargestGroupFitsBesideCreditsAndExpiries`, and `TestEveryMixAtTheLimitsGivesValidBlocks`, which draws credits, expiries,
captures, groups and the proof's remainder at their limits and verifies each block as a prover does. Both panic without the fix.
