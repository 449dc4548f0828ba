# A stopping leader did not hand over to orderers that had stalled

**Found by** a review of [the stall penalty](ordering-stalled-leader-of-bare-majority.md), and reproduced in the simulator. Three leaders had stepped down within 10 s, and one other orderer was down.
On SIGTERM the fourth leader found no successor, and exited as the leader after 1 s. That cost an election, and no answer was wrong.

**Cause.** A penalized orderer gave up its penalty only after 500 ms without a leader.

**Fix.** It also does so if it hears its leader, and no other orderer, that leader included, can lead.

**Cost.** The successor may stall again. It would have been elected anyway.

**Test.** `TestStoppingLeaderHandsOverToAnOrdererThatHasStalled`.
