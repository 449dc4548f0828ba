# A complete backup could not replace a lost location

**Found by** an independent test of the operator's tools.

**How it showed.** `set-history` refused a verified `pollard backup` that had every block, and advised to discard the history.

**Cause.** A location must have a snapshot that covers the expired history. A backup by command has none, and a repair wrote one only in place of a damaged one.

**Fix.** With a cluster whose history has expired, the repair of another location derives a snapshot if none reaches the archived height. The refusal names that step.
Doing so in each backup, or in each repair without a cluster, was rejected: it re-executes every block since the last snapshot, and only a move needs it.

**Cost.** Such a repair now takes that re-execution, also if no move follows.

**Test.** `TestRepairGivesABackupTheSnapshotThatAMoveNeeds`.
