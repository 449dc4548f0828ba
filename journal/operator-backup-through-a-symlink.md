# A backup through a symbolic link marked the history location as a copy

**Found by** an independent test of the operator's tools. On an idle ledger, `restore` then demanded `--generation`.

**Cause.** `backup` compared paths, took the link for another location, and wrote a manifest with the link's path.

**Fix.** It also compares the directories themselves. A host that has the location only at another path still cannot tell it from a copy.

**Test.** `TestBackupThroughASymbolicLinkLeavesTheHistoryLocationAlone`.
