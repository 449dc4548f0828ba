# A late admin call undid a later one that had changed nothing

**Found by** an independent review of [the fix for late calls](late-call-undoes-later-change.md). A paused node held an abandoned `drain`. The operator ran `undrain`, which succeeded
without a change, and the node then resumed and drained. `add` after a repeated `remove`, a new key after a repeated `revoke-prover`, and each setting were alike.

**Cause.** A node refuses a late call only if its target has changed since the version that it names, and a no-op call left no trace on the chain.

**Fix.** From cluster version 4 on, a call that leaves its target as it is commits a configuration whose `last_no_op_call` names that target, with or without the header. One field suffices:
each node sees every version, and counts a gap as a change of all targets. A no-op call already needed an ordering majority, for its read.

| Risk | Rule |
| --- | --- |
| Concurrent repeats refuse each other | A record refuses only a call that would change its target, and overlapping no-op calls share one |
| A loop of no-op calls starves a remote change of that target | A record waits until 1 s after the previous one. Without that wait, a loop every 10 ms made a call with a round trip of 301 ms fail in simulated time |
| A token delays its own revocation | A repeated `CreateToken` is not recorded, so an abandoned revocation can still run after it |
| `remove` polls | Only its last step can be recorded. Each step drains the node again |
| A call finds its own change committed | It adds no record, which a token that has revoked itself could not propose |

| Option, considered but not built | Why not |
| --- | --- |
| A counter for each target | The configuration would grow with each name, and a revocation must not enlarge it |
| A new version with no other change, which version 3 could store | It names no target, so a no-op call would refuse every concurrent call, revocations too |

**Cost.** One change of the configuration for each no-op call, and up to 1 s for a repeat of one. An endless loop of them can still starve a change of the same target whose round trip and checks take over 1 s.

**`token create`** sent no header at first, so its abandoned call could follow a revocation that changed nothing. Sending it was not enough, since a target that does not exist
counted as unchanged. A revoked name is now a target, the revocation of an unknown name is a no-op call before it answers `not_found`, and the index keeps the newest version of the targets that it has forgotten.

**Tests.** `TestLateCallUndoesNoLaterCallThatChangedNothing` and the others in its file, and `TestNodeRefusesALateCallOnlyAfterACallOfItsTarget` on real processes.
