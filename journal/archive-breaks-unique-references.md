# Unique references that an archive made unreadable

**Found by** two independent tests, of the operator's tools and of backup. After `pollard archive` without a history location, `FindAccounts` and
`CreateAccounts` failed with `out_of_range` for each archived unique reference. On a ledger that had run `account load-references`, they failed for all.

**Cause.** A binding was stored only as operations in block bodies, and so was the marker that says that the imported references are loaded.

**Fix.** The history index, which an archive leaves on disk, has a copy of each reservation and of each creation whose ID derives from its
reference. A read of an archived record falls back to that copy, and verifies it with the ID index's checksum. Resends get their outcome too.

**Cost.** Four to thirteen index entries for each such operation, by the length of its reference. No file format changes.

**Test.** `TestUniqueReferencesOutliveAnArchive`.

## Blocks that release 1a356d4 has indexed

They have no copies, so an archive after the upgrade still lost their references.

**Fix.** Before a replica deletes such a body, it writes the missing copies to tables of their own, `copies-A-B.run`. It stops reading at the first block of format 4.

| Rejected | Why |
| --- | --- |
| Add the copies to the history index | Its tables, merges and exports rely on entries arriving in block order |
| Write the new tables in version 3 too | After a rollback, 1a356d4 deletes files that it does not know, and can leave a manifest that still lists them |

**Cost.** Each replica reads its older bodies once more before it deletes them. Until `finish-upgrade`, it keeps the first block that lacks copies, and all later ones.

**No fix is possible** for bodies that 1a356d4 has itself deleted. Its indexes have a fingerprint, a position and a checksum of the record, but not the account.
Only the archive has that, so those references give `out_of_range` until `pollard cluster set-history` names it.

**Tests.** `TestUniqueReferencesThatWereIndexedWithoutCopiesOutliveAnArchive`, and `TestUniqueReferenceOfThePreviousReleaseOutlivesAnArchive` on real processes.
`TestUniqueReferenceThatThePreviousReleaseArchivedIsFound` is an expected failure.

**A test that missed its fix.** An independent reader found that `TestUniqueReferenceOfThePreviousReleaseOutlivesAnArchive` passed without the fix. Its few operations never flushed the
previous release's index, so the new release indexed those blocks again, with copies. The test now pays until every replica has flushed, and fails on the commit before the fix.

**Closed since** by [a later design](one-history-mode.md).
