# Three orderers that have diverged alike outvote the other two

**Found by** the work on [forks beyond two disks](ordering-forks-beyond-two-disks.md), in the simulator. The two correct orderers move their data to `damaged`, and the chain continues from the wrong state.

**Cause.** Orderers verify their state only against each other.

**Fix, where a node has exposed the correct state.** Nodes now [store and report it](ordering-fork-after-restart.md). A majority whose height, chain hash or configuration version contradicts that halts.
`TestDivergedMajorityHaltsForANodeThatHasExposedTheOtherState` shows it.

**Wrong guess: no fix is possible where no node has.** Three orderers with state X and two with state Y have the same disks and messages whichever side is wrong, so no rule can pick the right one.
That much holds. But the argument assumed that two wrong orderers must repair themselves without an operator. Nothing promises that, and only a faulty release makes two wrong at once: checksums catch damaged disks.

**Fix.** A state from which another differs is *disputed*, unless all the remaining orderers share it. It reaches no node and replaces no different one. An orderer discards its data only if all others differ and one of them is verified. Raft keeps running, so the
logs stay equal and comparable. A restart of a peer keeps its difference on record: otherwise one restart would leave only one differing orderer, and release the three.

| How the operator chooses | Result |
| --- | --- |
| A flag marks the right state, and the others discard theirs | Not built. Three orderers would discard their logs together. After a full restart, a recovery with three empty logs waits for ever |
| Empty all wrong orderers | The same, if three are wrong |
| Copy a right orderer's directory over the wrong ones | Not built. It needs a tool that rewrites identities, and makes three old disks |
| Empty two wrong orderers, whichever side is wrong | Built. It needs no new message, file or flag, and never exceeds two lost disks |

The last option needs two rules. A state that at least two orderers have, and from which only one differs, may fill an empty orderer, so a tie of 2 to 2 fills none. And an outnumbered leader hands over, since only a leader sends snapshots.
It may still be elected, because its log may be the longest.

**First attempt.** A state was disputed only once two orderers differed. An independent test started the fifth orderer a few seconds late, as in any full stop: in 6 of 6 seeds, three wrong ones made a block final while the fourth visibly differed.
The first tests had missed that because their nodes were empty, and so waited for all five orderers (`TestThreeOrderersDoNotOutvoteOneWhileTheFifthIsAbsent`).

**Cost.** Two wrong orderers now stop payments until the operator acts; they used to repair themselves. So does one, while an orderer is down that the others have not compared since they started.
The same test found that a restart of a third orderer during the choice lets the split return, in 2 of 120 seeds. No data is lost then, and the runbook says so.

**What remains.** Three orderers that hear neither of the other two must serve, as after the loss of two. After a full stop that cannot happen, since a recovery then needs four orderers. They stop once they hear one, or a node that has exposed the other state.
An orderer that is so far behind that no state can be compared with its own gets a snapshot as before.

**Tests.** `TestSplitOfThreeToTwoWaitsForTheOperatorsChoice` covers both sides being right, with and without a node's evidence. `TestOperatorChoosesTheStateOfTwoOrderers` follows the runbook on real processes.
