# Cold reads could fall back to another history's manifest

**Found by** an independent review of the fixes to backup.

**How it showed.** In a unit test, a reader whose verified manifest was lost returned the blocks of a location with another snapshot.

**Cause.** The fallback to the newest manifest checked only its number and height.

**Fix.** That manifest must list the cluster's verified snapshot.

**Cost and limits.** Without its verified manifest, a fenced cluster fails cold reads once the restored one has its own snapshot. Two histories without a snapshot, and another history's
manifest with the verified number, needed [another fix](backup-verified-number-of-another-history.md).

**Test.** `TestLostVerifiedManifestIsNotReplacedByAnotherHistory`.
