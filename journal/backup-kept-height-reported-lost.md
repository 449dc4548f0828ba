# Kept heights were reported as lost

**Found by** an independent test of backup.

**How it showed.** After two restores with no block between them, a page token of the first was refused as "lost in a restore".

**Cause.** A restore learned the earlier generations only from the blocks that it replayed.

**Fix.** The manifest records each restore's height. A new generation lists those that it does not descend from as siblings, each with the greatest
shared height. Inserting them as ancestors was rejected: that list also assigns account IDs, and cannot express a branch.

**Cost and limits.** One new field in the manifest and one in a restored cluster's configuration. An earlier release drops the former when it writes a manifest.
Restores by earlier releases and from other locations stay unknown, so their heights are refused.

**Tests.** `TestHeightsOfAGenerationWithoutBlocksAreKept`.
