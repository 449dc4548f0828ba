# A refused reclaim could change the location's owner

**Found by** an independent review of the fixes to backup. It was not shown on a cluster.

**Cause.** `set-history --reclaim` wrote its manifest before it checked that the location covers the expired history. A refusal then left both clusters fenced.

**Fix.** That check also runs on the planned manifest, before the write.

**Cost and limits.** The check's reads happen twice. If the change of the configuration fails after the write, the command must be repeated.

**Test.** `TestReclaimForgetsTheRestoredClusterConfiguration` shows that a failed check writes nothing.
