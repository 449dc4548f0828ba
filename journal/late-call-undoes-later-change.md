# A late `RevokeToken` or `SetDraining` call undid a later change

**Found by** a review of [the late creation of a token](late-creation-restores-token.md), and reproduced by serving a recorded request again. A command repeats its call on another node if one is paused.
When that node resumed, its copy revoked a newer token of the same name, or drained a node that had been undrained since.

**Cause.** These calls name their target, but not the state in which the caller saw it. `RevokeProver`, `SetProofTime` and `SetLeaderZone` are alike.

**Fix.** The commands send the configuration's version in a header. A node refuses a call that would change another version, and returns the current one, with which the command repeats it.
The first attempt names no valid version, so it needs no read and no further scope. A call that has nothing to change succeeds as before. An earlier release ignores the header, and nothing is stored.

| Option, considered but not built | Why not |
| --- | --- |
| An absolute expiry in the call | A script can rotate a token well within any usable expiry |
| A version of each token and node in the configuration | A new stored field for each kind of change |
| A field of each request | A node of an earlier release may refuse it |

**Cost.** One more call for each of these commands, and another for each concurrent change of the configuration.

**What remains.** A program that sends no header, and an earlier release's command or node, behave as before. So do the other changes, such as the steps of `remove`, which can take longer than the interval between two changes.

**Test.** `TestLateCallUndoesNoLaterChange`. No process was paused for it.
