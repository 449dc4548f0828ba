# A reclaim through a node of the previous release ended the fencing for any location

**Found by** a review of [the check of a reclaim's location](operator-reclaim-other-location-unfences.md), which runs on the node that gets the call.

**How it showed.** On real processes of 1a356d4 that a restore had fenced, this release's `set-history --reclaim --location EMPTY` succeeded. Both clusters could then spend the same money.

**Fix.** Before cluster version 4 the command sends the reclaim without a retention. A node of the previous release refuses that before it reads or writes anything, and the command tries
another. The retention follows in a second call, which is no reclaim.

| Option not taken | Why |
| --- | --- |
| Compare the location in the command | It misses an unmounted directory and an older copy |
| Read the nodes' releases from the status | A node that is silent there may still get the call |
| Refuse the change in the orderers | In version 3, an orderer of the previous release would apply the same log entry |

**Cost and limits.** The command needs one node on this release. The previous release's own command, or a direct call of `SetHistory`, still has that release's fault at such a node.

**Test.** `TestReclaimPassesOverNodesOfThePreviousRelease`, with `-all`.
