# After a move to a repaired copy, cold history was unreadable

**Found by** an independent test of the operator's tools.

**How it showed.** A copy lacked a page. `backup --repair --verify` and `set-history` succeeded, but on an idle ledger old receipts stayed unknown, and nothing reported it.

**Cause.** The repair lists new objects in a new manifest. Cold reads use the verified one, which listed the lost page, and only new blocks or a snapshot made another read-back due.

**Fix.** A repair records its manifest's number, and a read-back is due at once while the verified manifest is older.

**Cost and limits.** One read-back per repair. Until it ends, those cold reads still fail temporarily. An earlier release drops the field when it writes a manifest, and then waits for a block as before.

**Test.** `TestRepairMakesAReadBackDueOnAnIdleLedger`.
