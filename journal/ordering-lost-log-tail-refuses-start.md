# An orderer that had lost the end of its log refused to start

**Found by** a reading of [the replay check](operator-upgrade-replays-refused-command.md), and reproduced in the simulator.

**Cause.** A block can be refused, resent and then ordered. If damage cut the log between the two, the replay refused a block that the stored chain had, and the orderer
exited at every start instead of repairing itself. The check matched the two by header and proof, which a resend shares.

**Fix.** It matches them by the chain hash that the refused entry would have produced, which also covers its height and timestamp. This costs nothing.

**What remains.** The two still match if both copies have one timestamp and no block between them. The orderer then needs an empty directory.

**Test.** `TestLossOfTheEntryThatResentARefusedBlockIsNoContradiction`.
