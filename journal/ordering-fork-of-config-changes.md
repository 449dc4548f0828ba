# A fork that lost only configuration changes brought a revoked token back

**Found by** an independent test of the chain, on real processes. All orderers returned on disks from before a revocation, while the only node that had exposed it was down or paused.
They made ten other changes in the same term. The node returned, followed them, and accepted the revoked token.

**Cause.** Nothing that [the node compared](ordering-fork-after-restart.md) identifies a log. Old disks use a term again, the chain hash covers only blocks, and the configuration's version is a count.
A lost epoch claim was missed for the same reason.

**Fix**, from cluster version 4 on. The leader writes its random incarnation into each proposal. One incarnation appends at most one entry for each position, so two logs that have the same one at a position are equal up to there.

- Orderers keep the index at which each of the last 4,096 incarnations began to lead, in checkpoints and snapshots too.
- A node fsyncs the index and incarnation of its last entry with its position, and reports them. An orderer that has another incarnation at that index halts. So does one that has passed the position without activating version 4.
- Stream updates and snapshots carry the incarnations of their range, so a running node refuses them and reports the fork.

The comparison cannot halt a healthy cluster for a reason of its own: the value is copied from the log and not computed, so releases, checkpoints and restores cannot disagree on it. An index before the oldest known incarnation proves nothing.

| Option, considered but not built | Why not |
| --- | --- |
| A running hash of the configuration changes, kept for the last 4,096 versions. This was the first plan | It misses a lost epoch. The uploader changes the configuration regularly, so a node that was down for long would be outside the list. It also changes the state's encoding, which backups contain |
| Compare only the current configuration | It misses a fork that has made more changes |
| Add the configurations to the chain hash | It changes stored blocks, and misses a change after the last block |

**Cost.** 9 bytes in each log entry and about 15 in each stream update. Not benchmarked. Orderers now also halt if the lost entries were only clock records or refused commands, as they already did for a loss across terms.

**What remains.** The fork runs until a node that saw more is reachable. The check [was skipped](ordering-two-missed-fork-detections.md) after 4,096 further leaders. A fork that has lost the activation of version 4 is missed by a node that never restarted,
and once it has activated that version itself and restarted from a checkpoint that is before its activation and after the node's entry. The other comparisons still apply in those cases.

**Tests.** `TestNodeDetectsALostConfigChangeWhoseVersionIsUsedAgain`, `TestRunningNodeHaltsAForkThatHasLostOnlyAConfigChange`, `TestNodeDetectsALostEpochInTheSameTerm` and `TestNodeDetectsALostActivationOfVersion4`.
`TestNodesThatReturnAfterAnUpgradeAndLeaderChangesCauseNoHalt` checks the other direction. The finder's script, once with a restarted and once with a paused node, ended with halted orderers and a refused token.
