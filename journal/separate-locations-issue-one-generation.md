# Two locations of one ledger can issue the same generation

**Found by** a review of the documented limits. The two restored clusters then issue the same account IDs. For first restores with 64 shards, the chance is 1 in 2,000. **This is open.**

**Cause.** A restore sees only its own location, and must work when the old cluster and every other location are gone.

**Why no rule for choosing excludes it.** Two restores that cannot communicate need disjoint sets of generations, each chosen from its own input. Two backups
of one height need differ only in their names, and directories on two hosts not even in those. Equal inputs give equal sets. Different names do not suffice either:
there are more names than the 64,000 generations that keep the account IDs of 64 shards below 2^53.

Randomness only bounds the chance. One backup that is unpacked to the same path on two hosts gives two restores the same input, and so the same distribution over N generations. They
collide with the sum of the squared probabilities, which is at least 1/N. Only a refusal has a chance of 0, and it would have to refuse every first restore, since any may have such a twin.

| Option, considered but not built | Why not |
| --- | --- |
| A hash of the location's name | The same chance, and certainty for equal names |
| The time of the restore | With one generation an hour they last seven years, and restores of the same hour always collide |
| A draw from all 64,000 generations | Still 1 in 64,000, and generations must rise, so about ten restores would use them up |
| A generation of 64 bits or more | Account IDs would pass 2^53, which JSON clients round to other accounts' IDs |
| The cluster assigns each location a range | It covers locations that the cluster wrote, but not copies or existing backups. Each new backup would change the configuration and use up a range for good |
| Always require `--generation` | Only the operator can know all restores, but nothing could check the number, and every documented restore command would fail |

**What to do.** Record each restore's generation, and pass a greater one as `--generation`.

**Test.** `TestKnownBugSeparateLocationsCanIssueOneGeneration` is an expected failure.

**From cluster version 5 on,** a new generation is above the one that [the operator asserts](seal.md), and `TestSeparateLocationsNeverIssueOneGeneration` replaces that test.
