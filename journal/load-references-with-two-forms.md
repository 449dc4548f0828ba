# `load-references` refused an earlier import with two forms of a reference

**Found by** an independent test of the wallet rules, on real processes.

**Symptom.** After `finish-upgrade`, the load of an import with `café` in NFC and in NFD failed. It never became complete, so every `FindAccounts` and unique creation failed.

**Cause.** Both rows got [the key of the NFC form](unicode-forms-of-a-reference.md).

**Fix.** An imported row is reserved under its own bytes. A row counts as imported if the node's table gives those bytes that account or, on a node without
a table, if the ledger may predate version 4 and the load is not complete. That rule was [too wide at first](load-moves-a-unique-reference.md).

**Rejected.** Exact keys for every load: a later load could move a form that already names an account through another form.

**Cost.** One more read per `LoadReferences` call on a node without the table.

**Test.** `TestLoadKeepsTheAccountOfEachImportedUnicodeForm`.
