# Three orderers that have diverged alike outvote the other two

**Found by** the work on [forks beyond two disks](ordering-forks-beyond-two-disks.md), in the simulator. The two correct orderers move their data to `damaged`, and the chain continues from the wrong state.

**Cause.** Orderers verify their state only against each other.

**Fix, where a node has exposed the correct state.** Nodes now [store and report it](ordering-fork-after-restart.md). A majority whose height, chain hash or configuration version contradicts that halts.
`TestDivergedMajorityHaltsForANodeThatHasExposedTheOtherState` shows it.

**Wrong guess: no fix is possible where no node has.** Three orderers with state X and two with state Y have the same disks and messages whichever side is wrong, so no rule can pick the right one.
That much holds. But the argument assumed that two wrong orderers must repair themselves without an operator. Nothing promises that, and only a faulty release makes two wrong at once: checksums catch damaged disks.

**Fix.** A state from which two orderers differ is *disputed*. It reaches no node and replaces no other. An orderer discards its data only if all others differ and one of them is verified. Raft keeps running, so the
logs stay equal and comparable. A restart of a peer keeps its difference on record: otherwise one restart would leave only one differing orderer, and release the three.

| How the operator chooses | Result |
| --- | --- |
| A flag marks the right state, and the others discard theirs | Not built. Three orderers would discard their logs together. After a full restart, a recovery with three empty logs waits for ever |
| Empty all wrong orderers | The same, if three are wrong |
| Copy a right orderer's directory over the wrong ones | Not built. It needs a tool that rewrites identities, and makes three old disks |
| Empty two wrong orderers, whichever side is wrong | Built. It needs no new message, file or flag, and never exceeds two lost disks |

The last option needs two rules. An undisputed state that more orderers have than not may fill an empty orderer, so a tie of 2 to 2 fills none. And an outnumbered leader hands over, since only a leader sends snapshots.
It may still be elected, because its log may be the longest.

**Cost.** Two wrong orderers now stop payments until the operator acts; they used to repair themselves. One wrong orderer waits with its repair while another is down, and votes meanwhile.

**What remains.** Three orderers that hear neither of the other two must serve, as after the loss of two. They stop once they hear both, or a node that has exposed the other state.
An orderer that is so far behind that no state can be compared with its own gets a snapshot as before.

**Tests.** `TestSplitOfThreeToTwoWaitsForTheOperatorsChoice` covers both sides being right, with and without a node's evidence. `TestOperatorChoosesTheStateOfTwoOrderers` follows the runbook on real processes.
