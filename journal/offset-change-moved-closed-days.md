# A change of the UTC offset moved closed days

An independent test of the statements found it.

**Symptom.** A payment just before midnight is in `statement --until DAY`. After the offset is raised by an hour, it is also in `--since NEXT_DAY`. Lowering the offset leaves an hour in neither.

**Cause.** The commands converted every date with the current offset, and the chain's configuration kept no other.

**Fix.** From cluster version 6, the orderers add each replaced offset to the configuration, with the ledger time of the change, and `GetLimitProfiles` lists them. A date begins at the first time at which the offset in force reaches it.
A change is never dated before a time that the chain has reached, so it cannot move a bound that has passed. A command that waits for a bound reads the offsets again afterwards.
The offset of a ledger without a block, on its first day, is not recorded, so that setting up a ledger west of UTC does not close a day.

| Option | Result |
| --- | --- |
| Refuse a date before the last change | It needs the same record, and a closed day could no longer be fetched by its date |
| The gateway dates the change | A day can end, and be fetched, between that time and the commit |
| **The orderers date it** | Chosen. The configuration grows by about 15 bytes with each change, and a date costs a second `GetLimitProfiles` |

**What remains.** Changes before cluster version 6 have no record, so earlier dates use the offset at the upgrade. Nor has a change that a restore finds only in a surviving block.

**Tests.** `TestChangeOfTheOffsetRecordsTheEndedOne`, `TestDayStartsUnderTheOffsetOfItsTime`.
