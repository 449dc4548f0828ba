# A load moved a unique reference to another account

**Found by** a review of [the fix for an import with two forms of a reference](load-references-with-two-forms.md), and shown with a fake node.

**Symptom.** In an upgraded cluster without a complete load, a unique creation of `café` in NFC made an account, which both forms found. A load of the NFD form
for another account, through a node without the table of imported references, moved that form on every node.

**Cause.** That node took every row as imported, so it ignored the other form's reservation and reserved the exact bytes, which have precedence.

**Fix.** Without a table, a row counts as imported only if its account is in the genesis, and its reference is free or names an account of the genesis too.

**Still open.** Such a node still accepts a row that gives one imported account another form of a second one's reference. Without the table, the request and the chain are
the same as for a real import with both forms, and refusing that would keep its load from ever completing. For the same reason, a row for an imported account can race with a
unique creation of another form. Neither happens with the import's own `account-ids.csv`.

**Why no fix is possible.** Take an import with `café` in both forms, for accounts 4 and 8, and one with NFC for 4 and another reference for 8. The genesis commits to balances and
not to references, so a node without the table holds the same data in both. The row "NFD, 8" must be accepted in the first and refused in the second. A flag in the request would
only repeat the caller's claim that the file is the import's own.

**Cost.** If another form of an imported reference names a later account, a node without the table cannot load that row. It needs a copy of the table.

**Tests.** `TestLoadWithoutATableMovesNoReferenceFromOrToALaterAccount`, and `TestLoadWithoutATableMovesNoReferenceBetweenImportedAccounts` as an expected failure.

**Closed since** by [a later design](references-as-state-machines.md).
