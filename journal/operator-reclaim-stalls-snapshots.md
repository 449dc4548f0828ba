# Snapshots stalled after `--reclaim`

**Found by** an independent test of the operator's tools.

**Symptom.** A restored cluster created 20 tokens and was abandoned, and the old one reclaimed the location. Its second `archive` timed
out, and the next restore had the abandoned cluster's retention and proof time. `status` had no problem.

**Cause.** The manifest kept the restored cluster's higher configuration version, so the uploader took its own configuration for the
older one, and recorded neither its settings nor its snapshot.

**Fix.** The reclaim's manifest has no pending snapshot, and had version 0, which [its own cluster's settings](backup-reclaim-keeps-foreign-settings.md) have since replaced. That came with [the fix of the refused reclaim](backup-reclaim-refused.md),
from reading the code; the independent test then confirmed the fault on the released programs.

**Test.** `TestReclaimForgetsTheRestoredClusterConfiguration`.
