# A stale listing could fence a cluster again after a reclaim

**Found by** code review. It was shown with a store whose listings lag, not on NFS.

**Cause.** After a reclaim, each node finds the newest manifest anew by listing. A listing without the reclaim's manifest ends at the takeover, which fences at any number. Only reads of a directory made
an NFS client revalidate its cache.

**Fix.** After the listing, the next numbers are read until one is absent. Ignoring takeovers below the reclaim was rejected: it [hides a real one](backup-rollback-hides-takeover.md) after a rollback.

**Cost.** One more request each time a location is opened.

**Test.** `TestOpenFindsTheManifestsThatAStaleListingLacks`.
