# A late `RevokeToken` or `SetDraining` call undid a later change

**Found by** a review of [the late creation of a token](late-creation-restores-token.md), and reproduced by serving a recorded request again. A command repeats its call on another node if one is paused.
When that node resumed, its copy revoked a newer token of the same name, or drained a node that had been undrained since.

**Cause.** These calls name their target, but not the state in which the caller saw it. `RevokeProver`, `SetProofTime` and `SetLeaderZone` are alike.

**Fix.** The commands send the configuration's version in a header. A node refuses a call whose target has changed since, and returns the current one, with which the command repeats it.
The first attempt names no valid version, so it needs no read and no further scope. An earlier release ignores the header, and nothing is stored.
The first fix compared the whole configuration, which [starved revocations](revocation-starves-beside-config-changes.md), and so it left out `add`, `replace`, `remove` and `set-history`.

| Option, considered but not built | Why not |
| --- | --- |
| An absolute expiry in the call | A script can rotate a token well within any usable expiry |
| A version of each token and node in the configuration | A new stored field for each kind of change |
| A field of each request | A node of an earlier release may refuse it |

A reclaim also writes to the location, so it checks the version after it has read the manifest on which that write is conditional.

**Cost.** One more call for each of these commands and each step of `remove`, and another for each concurrent change of the same target.

## Calls without the header

We first held that nothing could be done for them. But the usual cause is a pause of the node, which the node can see.

| Option | Outcome |
| --- | --- |
| Require the header | Rejected. It breaks the documented `curl` call |
| Assume the version that the node had when it read the call | Rejected. A node that is a few milliseconds behind would refuse a caller who alternates between nodes |
| Refuse every such call after a pause | Rejected. It would delay a token's revocation for no reason |
| After a pause of 1 s or more, assume the version from before it, for calls that start within 2 s or have started already | Chosen. The refusal is `unavailable`, which callers repeat, and needs a change of that very target |

Every command now sends the header. `Rebalance` has the list of nodes as its target, since a late step would move replicas off a node that has been drained since. A call without a target
of its own conflicts with every operator's change, but not with the upload's progress.

A call first counted as started when its handler began the change. With real processes, a token was then created after its name's revocation in 9 of 10 trials in which the resumed node was also cut off
from the orderers for 1 to 4 s, and in none of 6 without that. We blamed the confirmation of the token, which precedes the handler and can outlast the 2 s, and now date a call from its arrival. 3 of 10 trials still failed.
The logs showed another node making those changes: the resumed node had found itself slow and relayed the call to a peer, which knew of no pause. Such a call is no longer relayed.
Then all 16 trials passed. A unit test showed that a second pause replaced the version for a call that was still open from the first, so such a call now assumes version 0.

**What no fix can cover.** A proxy or the network can hold a call without the header for any time, and the node does not pause. That call has the same bytes as a second, intended one, and arrives at a node in the
same state. So a node that runs the documented call also runs the late one. The same holds for a pause that is too short to tell from normal scheduling. Only the caller can add the missing information, and the header is that.

A second gap, [a later call that changed nothing](late-call-undoes-no-op-call.md), is closed.

**Tests.** `late_calls_test.go`, `TestLateCallUndoesNoLaterChange` and `TestLateReclaimLeavesTheLocationToALaterRestore`. No process was paused for them.
The first gained a case for `add` later: no other test noticed if a removed process stopped being a target.
