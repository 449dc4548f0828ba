# A lost chunk at the snapshot's height blocked every restore

**Found by** an independent test of the operator's tools.

**How it showed.** A repair recorded the chunk at the newest snapshot's height as lost. `--verify` passed, and every restore failed, even with all disks.

**Cause.** The new orderers start with the record at the snapshot's height, and the hash before it. The restore read those after it had chosen the snapshot, and the repair and `CheckRestorable` did not know that they are needed.

**Fix.** The repair writes a snapshot at the location's height if the newest one lacks that record. `CheckRestorable`, and so `backup` and `seal`, report a location where that is not yet possible.
The restore reads the record while it chooses, and otherwise starts earlier and takes the lost blocks from the disks.

Orderers that start without a record were rejected: that changes their stored form for a case that one later snapshot solves.

**What remains.** Without disks, the location needs two intact blocks after the loss.

**Test.** `TestRepairMovesASnapshotWhoseOwnBlockIsLost`.
