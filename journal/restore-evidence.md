# A restore took missing evidence for no objection

**Found by** independent tests of the restore, and a review of the documented limits.

**How it showed.** Each of these ended with exit code 0:

- After `--discard-above`, `unrestored.json` was empty although the same run had read, in the old cluster's location, that three more blocks were final. A running node's height was dropped in the same way.
- With fewer than three orderers, a final payment whose body was on a passed disk, but whose chain entry was not, was left out with only a warning.
- The uncommitted end of a deposed leader's raft log was restored, so operations that had been reported as dropped became final.
- An unmounted or unreadable location of the old cluster counted as one that knows of no later block.

**Cause.** Four functions each compared one height with the restored one, two of them after the list had been written. Each returned nil if it knew nothing.

**Fix.** `gatherEvidence` collects what the sources, nodes and locations know, each as known, absent or failed. `decideRestore` is pure, and returns a refusal or the loss. The list and the warnings are written from that loss.
A body of a later epoch now also overrules an uncommitted record, and a sealed location overrules all above its height.

| Option | Verdict |
| --- | --- |
| Always keep, or always drop, a minority's uncommitted log | Rejected. One finalizes dropped operations, the other loses final ones, and the disks look the same. The refusal names the `--discard-above` for each |
| No refusal for bodies without an entry if every node's disk is passed | Rejected. The nodes' position files bound what was reported, but not if one disk is an old image |
| Refuse for a node that does not answer | Rejected. That is every node in a disaster, and is what `--replaces-generation` asserts |
| Treat an empty location as known to be lost | Rejected. An unmounted directory looks the same |

**Wrong guess.** I first let `--discard-above` accept an unreadable location. But a backup by command does not record the seal, so that location may also be sealed, and then [allows a second restore](restore-sealed-ledger-twice.md).

**Cost.** A restore under load from fewer than three orderers nearly always needs a second run with `--discard-above`. A refusal may still leave the object `conditional-write-check` in a location, and in one of cluster version 4 a probe: neither changes any cluster.

**Tests.** `TestRestoreIsRefusedExactlyIfSomeRiskLacksItsConsent` has 193,600 combinations. `TestBodiesWithoutARecordAreListedAndNotRestored`, `TestUncommittedLogOfAMinorityNeedsTheOperatorsDecision`,
`TestBodyOfALaterEpochOverrulesAReplacedLog`, `TestNodeThatAnswersWithLaterBlocksStopsTheRestore` and `TestRestoreFromACopyConsultsTheRecordedLocation` run whole restores.
