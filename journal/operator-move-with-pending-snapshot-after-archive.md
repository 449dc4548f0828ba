# A move to a copy with a pending snapshot stopped all read-backs

**Found by** an independent test of the operator's tools.

**How it showed.** After `archive` and `set-history`, a location was copied while its second snapshot was pending. After the move to the copy, every read-back failed with "snapshot continues X, expected ''".
No snapshot followed, so nothing expired.

**Cause.** With nothing expired, `set-history` forgets the chain's snapshot. The manifest kept its pending one, which continues the forgotten one. Only a rewind dropped it, and none is possible while the archived height is
above the verified one.

**Fix.** A pending snapshot belongs to the manifest's `Snapshot`. The uploader drops it, and an open round, when that changes. A new writer also reads it, and drops it if it is damaged or continues another one. That
frees a location that an earlier release has left in this state.

**Cost.** One more read when a node becomes the uploader while a snapshot is pending.

**Test.** `TestPendingSnapshotOfAForgottenPredecessorIsDropped`. The finder's script passes on real processes.
