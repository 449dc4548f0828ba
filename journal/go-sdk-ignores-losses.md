# The Go SDK kept a lost height, and could not stop at lost blocks

**Found by** a design review. After a recovery that had lost heights, `GetRecentAccounts` failed with `out_of_range` until the chain was that high again. And the feed passed a loss to the handler like any event, whereas TypeScript stops.

**Fix.** After `out_of_range` the client repeats the read with a confirmation, and forgets the heights that it had seen before. Storing a generation with the height was rejected: a failure still has to trigger the first read of the new one.

`WatchTransfersUntilLoss` returns a `LostBlocksError`. `WatchTransfers` is unchanged, because the manual tells its handlers to act on the event, and they would stop receiving it.

**Cost.** A mutex replaces an atomic, once for each response. **Tests:** `TestRecentReadFollowsARecoveryThatHasLostHeights`, `TestFeedStopsAtAnUnacknowledgedLoss`.
