# Any failed read of the imported references counted as damage

**Found by** a reading of the code, after [the same mistake elsewhere](resource-errors-in-reads.md).

**Cause.** `ReferenceTable.readRecords` reported every error as a damaged record, and told the operator to replace the file, also after a lack of memory.

**Fix.** It classifies the error as all other reads do. A truncated file and `EIO` still count as damage. This costs nothing.

**Test.** `TestFailedSystemCallIsNoDamageOfTheReferenceTable`.
