# One query could make all orderers discard their data

**Found by** an independent test of the core, in two ways: 2 s of read errors on all orderers, and one flipped bit in a different old record on each. One `ListBlocks`
call then made all five move everything to `damaged`, and the ledger stopped for good.

**Cause.** Any failed read of the chain discarded the log, the checkpoint and all intact records, and the node passed its query from one orderer to the next. A second
reset deleted the first `damaged`.

**A first attempt** added a scrub and ignored short read errors. It kept the reset, and an independent review showed that the scrub alone then emptied all
five during 25 s of read errors. It also took two short outages for a lasting one; a failed read is now repeated until it succeeds (`TestTwoShortReadOutagesAreNoDamage`).

**Fix.** Damage in the chain database moves only that database aside. The orderer keeps its log, and copies the records from its peers. Until it has them all, it
serves the readable records of the damaged database to peers that are copying too. `damaged` is replaced only after the orderer has recovered.

Repairing inside the database was rejected on paper: Pebble cannot compact a table with a bad block, and cutting the table out loses its good records.

**Cost.** A repair copies all unexpired records and needs space for both databases. A fifth damage before one repair has completed stops the process.
Damage in the log still resets the whole orderer, so three that start during read errors need [another restart](ordering-start-during-read-errors.md).

**Tests.** `TestOrderersRepairADifferentDamagedRecordOnEach` left five empty orderers without the fix. `TestQuarantineKeepsTheFirstCopyUntilTheRepairIsFinished` covers `damaged`.
