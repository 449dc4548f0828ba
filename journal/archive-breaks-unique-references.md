# Unique references that an archive made unreadable

**Found by** two independent tests, of the operator's tools and of backup. After `pollard archive` without a history location, `FindAccounts` and
`CreateAccounts` failed with `out_of_range` for each archived unique reference. On a ledger that had run `account load-references`, they failed for all.

**Cause.** A binding was stored only as operations in block bodies, and so was the marker that says that the imported references are loaded.

**Fix.** The history index, which an archive leaves on disk, has a copy of each reservation and of each creation whose ID derives from its
reference. A read of an archived record falls back to that copy, and verifies it with the ID index's checksum. Resends get their outcome too.

**Cost.** Four to thirteen index entries for each such operation, by the length of its reference. No file format changes.

**What remains.** Blocks that release 1a356d4 has indexed have no copies. If they are archived without a location, their references still give
`out_of_range` until `pollard cluster set-history` names the archive. Once that release has deleted the bodies, no node has the bytes, so nothing but the archive can answer. Blocks that are still local could be
indexed again before their deletion. That was not built: the index only appends newer blocks.

**Test.** `TestUniqueReferencesOutliveAnArchive`. `TestUniqueReferenceOfThePreviousReleaseOutlivesAnArchive` is an expected failure.
