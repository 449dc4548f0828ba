# A lack of memory marked intact stores as damaged

**Found by** an independent review that failed each third read of all nodes with ENOMEM. The shards stayed down until the nodes were restarted.

**Cause.** Opening a store replays its commits, and reported every error of that step as corruption. A corrupt store is opened again only after EIO.

**Fix.** The replay returns a lack of descriptors or memory unchanged, so the replica tries again after 2 s. No format changes.

**Test.** `TestMemoryErrorAtEveryReadOfOpenIsNotCorruption`.
