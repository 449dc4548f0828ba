# A takeover that reused the known manifest's number did not fence

**Found by** an independent test of the history location. Release 1a356d4 has the fault too.

**How it showed.** An idle cluster was paused at manifest N. Its location lost five manifests that listed no new block. A restored cluster took it over and wrote
manifests up to N again. The old cluster resumed, and one account paid its whole balance on both. The old cluster then wrote N+1, which fenced the restored one.

**Cause.** `Head.CheckStored` identified a manifest by its chain hash and nonce. Without a new block the hash is equal, and only a probe and a takeover have a nonce.

**Fix.** A head remembers the checksum of the object that it read or created, and `CheckStored` compares that. Polls and every write use it. A mismatch fences nothing
by itself: the node lists the location again, and acts on what it finds.

Reading the code found a second way. A poll read the known manifest again only if that was 2 s old, and a response that was in flight during the pause made it new.
Every poll of a fence check now reads it.

**Rejected.** Comparing `Owner` too would have missed other replacements. Comparing a new encoding would depend on a lossless JSON round trip.

**Cost.** One more read in a fence check. No stored format changes.

**Still open.** The check and the write of the next manifest are two requests, and a store can make a write conditional only on its own object. A writer that is paused between them, for the whole rollback and restore,
still writes its manifest (`TestKnownBugWriterThatIsPausedBeforeItsManifestMissesATakeover`, in memory). A manifest that names its predecessor's checksum would let readers refuse it. That changes the format, and was not built.

**Tests.** `TestReplacedManifestWithTheSameBlocksIsDetected`, `TestFenceCheckFindsATakeoverWithTheKnownNumber`.

**From cluster version 5 on,** [the seal](seal.md) replaces this fence, and its tests replace the expected failures.
