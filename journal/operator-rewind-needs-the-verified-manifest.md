# A damaged verified manifest and a damaged new chunk stopped the upload

**Found by** an independent test of the operator's tools.

**How it showed.** Each fault alone was tolerated. With both, no node uploaded until `set-history`, also after `backup --repair` had rewritten the chunk. With a verified height of 0, `status` also called the intact
newest manifest "of another history".

**Cause.** The rewind had no source but the verified manifest, and after three failures a node never tried the newest manifest again. The message came from comparing the newest chain hash with that of height 0.

**Fix.** The fallbacks of [the damaged chain state](operator-damaged-chain-state-stops-upload.md). The chunks' names come from the first intact manifest after the verified one, which has the fewest unverified pages. If a reported
damage cannot be repaired at all, the upload continues from the newest manifest, and the next read-back reports it again. The chain hash at height 0 is the chain ID.

**Rejected.** Rewinding to a manifest before the verified one. It may list chunks that a repair has replaced since, and those heights may have expired.

**Limit, from the code.** Without the verified manifest, a read-back reads everything. If it finds a damaged chunk below the snapshot, no rewind replaces that, so the unverified blocks are uploaded again after
each three read-backs until `backup --repair` or the store's replica restores it.

**Tests.** `TestUploadRewindsWithoutTheVerifiedManifest`, `TestNewestManifestReplacesALostVerifiedOneOfHeightZero`. The finder's script passes on real processes, with and without a restart.
