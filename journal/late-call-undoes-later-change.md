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

**What remains.** A program that sends no header, and an earlier release's command or node, behave as before. A node cannot tell such a call from a new one, and refusing it would break those programs:
`TestLateCallWithoutTheHeaderUndoesNoLaterChange` is an expected failure.
No fix is left: that test's late request has the same bytes as a second, intended `drain`. A node that refused calls after its own pause would not see one that a proxy or a network has held.

A second gap, [a later call that changed nothing](late-call-undoes-no-op-call.md), is closed.

**Tests.** `TestLateCallUndoesNoLaterChange` and `TestLateReclaimLeavesTheLocationToALaterRestore`. No process was paused for them.
The first gained a case for `add` later: no other test noticed if a removed process stopped being a target.
