# Three orderers that have diverged alike outvote the other two

**Found by** the work on [forks beyond two disks](ordering-forks-beyond-two-disks.md), in the simulator. The two correct orderers move their data to `damaged`, and the chain continues from the wrong state.

**Cause.** Orderers verify their state only against each other.

**Fix, where a node has exposed the correct state.** Nodes now [store and report it](ordering-fork-after-restart.md). A majority whose height, chain hash or configuration version contradicts that halts,
and the minority's data stays in `damaged`. `TestDivergedMajorityHaltsForANodeThatHasExposedTheOtherState` shows it.

**No fix is possible where no node has.** Let three orderers have state X and two have state Y, at a position whose entries are compacted. Either the three are wrong, or the two are.
All disks and messages are the same in both cases: a restore can start a chain from any state, so not even the genesis decides. In the second case the two must discard their
state without an operator (`TestDivergedOrdererServesNoNodeAndRepairsItself`), so they also do in the first. Preferring the higher height or version would only suit releases that skip entries,
and would let one wrong orderer stop the other four.

No client has then seen Y. `TestMajorityWithDivergedCheckpointsDoesNotPrevail` is that case, and stays an expected failure.
