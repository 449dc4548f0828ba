# Cold reads trusted any manifest with the verified number

**Found by** a review of the limits of [an earlier fix](backup-fallback-manifest-unchecked.md).

**How it showed.** In a unit test, a location was replaced by another chain's with as many manifests. The reader returned that chain's blocks.

**Cause.** The chain recorded only the manifest's number, which a replaced or rolled-back location uses again.

**Fix.** From cluster version 4, the chain also records the chain hash at the verified height, and a reader refuses a manifest without that block. For an earlier record, the manifest must list the verified
snapshot, or have the block of that snapshot's chain state.

The first idea was to require the snapshot's name alone. A read-only copy of an earlier height, or one that skipped a damaged snapshot, has another snapshot than its manifest, and would have lost
all cold reads. The manifest's own hash fails likewise: a restore records its takeover before it is written.

**Cost and limits.** 66 bytes in the configuration. A manifest above the verified height costs the read of one block. Before version 4, a cluster without any snapshot has nothing to compare; it reads
the location only for blocks that `archive` removed before `set-history`.

**Tests.** `TestColdReadRejectsAnotherHistoryAtTheVerifiedManifestNumber`, `TestColdReadChecksTheChainHashOfTheVerifiedManifest`.
