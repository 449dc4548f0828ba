# A repair failed if a page was lost together with an object below it

**Found by** an independent test of the operator's tools. It removed a history location's first page and that page's last chunk, which one upload step writes. `backup --repair` exited 1 and wrote
neither, although the nodes held every block, and `restore` failed. A lost chunk after that page was not written either. With 1,060 expired and intact chunks, it also failed
without the pages of both levels. 1a356d4 repairs no page at all.

**Cause.** The [search for a page's content](backup-no-repair-of-pages.md) needs all 32 objects intact, and the repair of chunks needs the page for their heights. Each waited for the other.

**Fix.** For a page that the search cannot write, `RecoverChunks` lists the intact chunks at its heights, selects the disjoint ones with the most blocks, and reports the gaps. The repair's writer replays those chunks,
copies the gaps from the nodes, and writes the pages of all levels as an upload does. If no two lost chunks are adjacent, the same objects result, unless an unlisted chunk was selected. Otherwise the repair commits a manifest with
the new ones, as for a chunk of an earlier encoding. A plain backup still copies everything after such a page, unless `archive` has deleted those blocks.

| Hazard | Handling |
| --- | --- |
| Unlisted chunks of a history that a restore has replaced | A chunk is omitted if it overlaps or follows one of a later generation, or [ends above the owner's restore](backup-repair-adopts-a-replaced-chunk.md). The repair commits nothing unless its replay reaches the manifest's chain hash |
| A writer of 1a356d4 needs a chunk to end at the height of the manifest's chain state | No selected chunk and no gap crosses that height |
| A rewind continues from a snapshot's chain state, which can now be within a chunk | `OpenWriter` skips that chunk's earlier blocks. A plain backup's repair could already cause this |
| A span has no table checksum before cluster version 4 | `AdoptChunk` applies the rule of `AppendBlocks`, so the page has its old hash |

**Option not taken.** Extending the search by hash to the boundaries of lost chunks needs no manifest, but 10 adjacent chunks of 20 blocks have 92,378 divisions.

**Cost.** A repair reads the chunks below such a page once more.

**Still open.** If an expired chunk is lost for good, the writer cannot pass it, so later pages are written only by their hash. That fails for one that has lost two adjacent chunks or a page below it
(`TestKnownBugRepairCannotListAdjacentChunksAfterALostExpiredChunk`).

**Tests.** `TestRepairWritesAPageAndItsChunksAgain` and the others in its file, and `TestRecoveredChunksAreOfTheOwnersHistory`. On real processes, the finder's script passed in all four modes. So did the loss of a page with 27 of its chunks,
followed by a restart, more uploads and a restore, with nodes of this release and of 1a356d4. The loss of two levels of pages ran only against a fake cluster.

**Later.** [One repair](one-repair.md) has replaced this code and its expected failures. It writes new pages past a lost range.
