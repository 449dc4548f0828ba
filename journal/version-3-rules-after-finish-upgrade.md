# Operations after `finish-upgrade` ran under the rules of version 3

**Found by** an independent test of the wallet rules. A daily limit that was set right after `finish-upgrade` had exited kept an old sum, and a
payment within the limit was rejected, in 5 of 5 runs. Once, across midnight, a day's statement showed 102 under a limit of 100.

**Cause.** A block's format is fixed when it opens, and an open block took operations after the activation. The command also returned before the leaders had seen it.

**Fix.** A leader seals a block of an older format before it executes another operation, and defers operations while only its node's view has the activation.
`FinishUpgrade` waits for the nodes as a token's revocation does, and a repeated call for [the rest of that time](finish-upgrade-fails-behind-nginx.md). Execution is unchanged.

**Cost.** One early block for each shard. The command takes 10.5 s if a node reports no replica with the new configuration: it has died since the survey, has
no replica, or only leads shards whose older blocks are not ordered yet. A call with a shorter deadline then gets `unavailable`, although the version is active.

**Tests.** `TestOperationAfterAnActivationDoesNotJoinABlockOfTheOlderFormat`, `TestOperationWaitsForAnActivationThatOnlyTheNodeViewHas`, `TestUpgradeWaitsForNodesThatHaveNotConfirmedIt`.
