# A fork below the compacted log went unnoticed

**Found by** the work on [forks beyond two disks](ordering-forks-beyond-two-disks.md), in the simulator. Orderers with old disks continued without the only node that had seen more.
When it returned, they compared its position with their entry at that index, and accepted it if the entry was compacted. The node then followed the fork.

**Fix.** An orderer remembers the first position of the last 4,096 terms that it has compacted. Terms never decrease along a log, so a later term at or before
the node's index proves the fork, and the orderer halts. No file or message changes. `TestNodeDetectsAForkBelowTheCompactedLog` shows it.

**What remained.** The positions were in memory, so a restart from a later checkpoint forgot them: see [the next fix](ordering-fork-after-restart.md).
