# `load-references` bound rows of a file that was wrong

**Found by** tests with files as spreadsheets save them. A reference is bound for ever, so each case was permanent.

| File | Effect | Cause | Fix |
| --- | --- | --- | --- |
| `a-1,12` and `a-2,1,903` under `reference,id,note` | `a-2` named account 1 | Only the genesis import compared the widths of rows | The reader does, for every numeric column, so no caller can omit it |
| `a-3,1903` and `a-3,1904` | Exit 1, with the first row bound | Each batch was sent as soon as it was read | The whole file is checked against itself and the ledger first |
| `2.54712E+11` | A rounded phone number became a reference, in both imports | Any text was accepted | Scientific notation and a spreadsheet's error values are refused |

| Check against the ledger | Result |
| --- | --- |
| `FindAccounts` and `GetAccounts` | The first fails until an import's load is complete, and neither checks the token's payers |
| A field `validate_only` of `LoadReferences` | A node of the previous release ignores an unknown field, and would write |
| **A method `CheckReferences`** | Chosen. It shares its code with the load. An earlier node answers `unimplemented`, and the command tries another |

The rows stay in memory, since the file may be a pipe or change between two reads. The load is still not atomic: a creation can take a reference between the check and the write, and the error then says that some rows were loaded.

**Cost.** In one run with a million rows, on 3 shared cores that also ran the cluster, a conflict in the last row was reported after 1.3 s. The whole load took 22 s, and the command 197 MB.

The shared check at first refused a clean file, `id,reference` with the row `12,903`, and advised deleting columns that it did not have. A row whose last field is required cannot have lost one, so it is not ambiguous.

**What cannot be detected.** `12e45` is a common short hash, so a rounded number needs a decimal mark or a signed exponent. A rounded number that was formatted back to `254712000000` shows only as a duplicate. A row as wide as all
others, in a file that also has an unsplit number above 999, is well formed.

**Tests.** `TestNumberWithAStrayCommaIsRefused`, `TestIdentifierThatASpreadsheetReplacedIsRefused`, `TestCheckReportsEachConflictAndWritesNothing`, `TestInvalidReferenceFileLoadsNothing`.
