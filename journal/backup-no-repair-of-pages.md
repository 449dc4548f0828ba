# A repair did not write a history location's damaged page again

**Found by** a tester's reading of the code, and reproduced by deleting a page.

**Cause.** The repair stopped at the page. A plain backup then copies all later blocks again, but the repair of a cluster's own location only reported the damage.

**Fix.** `backup --repair` lists the chunks or pages at the page's heights, and searches for the 32 whose list has the hash in the page's name. That needs no node and no manifest, so it also serves expired history.

**Option not taken.** Copying the blocks again moves the ends of chunks, and a writer expects one at the height of the stored chain state.

**Cost and limits.** A repair reads every page once more. This search cannot write a page if one of the objects that it lists is damaged too: [a later fix](backup-page-lost-with-its-chunk.md) does.

**Test.** `TestRepairWritesThePagesOfAHistoryLocationAgain`.

An independent review found that a page could not be written again if `set-history` had [listed its chunks again](backup-removed-manifests.md): those spans lacked the size and the
table's checksum, so no candidate had the page's hash. They are complete now (`TestRelistedChunksHaveTheirOriginalSpans`).
