# Without the import's table, any file passed as the account map

**Found by** a review of the documented limits. If no running node had `balances/references`, `load-references` accepted any file with a row for each imported account, and marked the import as complete.
The file's references were then bound for good, and the imported ones read as free.

**Cause.** Only the table knew the imported references, so the command could only count the rows.

**Fix.** An import records the SHA-256 hash of the table in the genesis, which every node and backup has. Before a file completes the import, the command builds the table from the file's rows and compares the hashes.
The order of the rows, repeated rows, Unicode forms and the rows of later accounts do not matter. A new chain starts in cluster version 6, so no earlier node reads the field.

| Rejected option | Why |
| --- | --- |
| The hash of `account-ids.csv` itself | A spreadsheet changes its line endings, quotes and order |

**What remains.** An earlier import has no hash (`TestKnownBugWrongAccountMapOfAnEarlierImportIsRefused`). The check is the command's: an administrator who calls `LoadReferences` with `complete` still asserts it.

**Cost.** The import hashes 24 bytes for each account, and such a load holds and sorts them. Neither was measured. **Test:** `TestOnlyTheAccountMapCompletesAnImportWithoutTheTable`.
