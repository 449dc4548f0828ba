# A chunk with another chunk's bytes gave wrong cold answers

**Found by** an independent test of the operator's tools.

**How it showed.** The chunk of height 4 was overwritten with that of height 2. `GetChain` and `ListBlocks` then returned height 2's block for height 4, and `FindHeight` a wrong final height.

**Cause.** A range read cannot check the hash in an object's name. It checked the chunk's own checksums, which hold for any chunk with as many blocks. Only one of its four callers compared the height.

**Fix.** Every range read compares the height of its first block. That misses a chunk of the same heights from another history, so from cluster version 4 a span also has the checksum of its chunk's
offset table, which covers every block. A table is dropped from the cache when its blocks fail, or a wrong one would outlast the object's repair. Seeding the checksums with the height was rejected:
it changes the chunk's format, and still accepts another history.

**Cost and limits.** About 26 bytes per chunk in manifests and pages, and one more decoding of a block per uncached read. Chunks from before version 4 have only the check of the height.

**Test.** `TestRangeReadRejectsTheBytesOfAnotherChunk`.
