# After a refused restore, `up` created a new ledger

**Found by** an independent test of the manual. A script that went on after a refusal got 100,000 funded test accounts on the restored cluster's ports, and `status` showed no problem.

**Cause.** A failed restore left nothing, and `up` creates a ledger in a directory that has none.

**Fix.** `restore` writes `.unfinished-restore` before it opens the location, and removes it after its success. `up` and `init` create no ledger beside that file, and their error names it. The file has no effect on a cluster's directory or on another restore.

| Option | Verdict |
| --- | --- |
| A flag without which `up` creates nothing | Rejected: it breaks every existing use |
| Write the file after a failure | Rejected: a killed restore would leave none |
| Keep the restore's work directory | Rejected: a wrong location or a running source ends the command before that exists |

**Cost.** A failed restore leaves its directory. To create a new ledger there, delete the file. None is written if the command line is invalid, or if the directory overlaps a source, which a restore never changes.

**Tests.** `TestUpCreatesNoLedgerAfterARefusedRestore`, `TestRestoreWithAnUnusableSourceMarksOnlyADirectoryOutsideIt`, and on the real binary `TestUpRefusesTheDirectoryOfARestoreThatFoundNoBackup`.
