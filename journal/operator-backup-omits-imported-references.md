# A backup lacked the imported references if one node lacked their table

**Found by** an independent test of the operator's tools. Every command succeeded, and the restored cluster refused all lookups by reference. `--repair` removed the table from a good backup.

**Cause.** A node without the table answers as if it had ended, and the origin was written once, from any node. By reading, a later part from such a node also cut a table of over 131,072 accounts short.

**Fix.** The command asks other nodes, up to 10 times, and accepts the table's end only from a node that has its first part. A new origin keeps the listed table if its source has none.
Each run, and each node of a cluster with a location, adds the table to an origin that lacks it, with one manifest. That also completes existing backups.

**Option not taken.** Always failing without a table would end the backups of every import from before format 3. Nothing in a genesis tells those from a lost table.

**Cost and limits.** Without a table on any node, each run makes 10 more calls. Every node that has the table may upload it at the same time, once. A command that reaches only nodes without it
[now fails](backup-succeeds-without-references.md). A table that an earlier release has cut short needs `--repair`, and `--verify` does not notice it.

**Tests.** `TestBackupHasTheWholeTableOfReferencesIfANodeHasIt`, `TestNodeAddsTheReferencesThatTheFirstUploaderLacked`.
