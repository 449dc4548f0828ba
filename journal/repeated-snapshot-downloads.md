# A distant node downloaded one chain snapshot after another

**Found** by putting small chunks back into the simulation's slow seeds. In seed 10 a node stayed 55 heights behind, and its shard ordered no probe in 90 s.

**Cause.** An orderer kept a fixed number of entries, or eight times the size of its last snapshot. A download's time
depends on round trips as well as on size, so the node's next entry was gone each time.

**Fix.** Once an orderer has told a node that its entries are gone, it suspends the limit on their number until 16 s after the last request for a chunk.

**Cost and limits.** The entries can take their whole 256 MiB meanwhile. A log that outgrows that during a download still
causes another. The new test first expected at most two downloads and saw three; each orderer learns of the lag by itself, so it then allowed one for each, six in all.
A second reader counted 2 or 3 downloads in each of 24 seeds. The limit is now 3, and no snapshot may follow the stream.

**Test.** `TestDistantNodeDoesNotRepeatSnapshotDownloads` in internal/ordering/orderer: 3 of 3 updates were snapshots before, and 3 of 352 after.
