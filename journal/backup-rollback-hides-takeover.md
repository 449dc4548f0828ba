# The takeover of a rolled-back location did not fence the old cluster

**Found by** an independent review of the fixes to backup.

**How it showed.** In a simulation, the location of a stopped cluster lost its last manifests and was taken over. The cluster started unfenced.

**Cause.** Such a location uses manifest numbers again. The monitor ignored a takeover below the last reclaim, and only reported one below the verified manifest.

**Fix.** A later generation's takeover fences at any number. The lower bound only served to ignore polls from before a reclaim, and
[those are now discarded](operator-reclaim-is-fenced-again.md).

**Cost and limits.** A location that loses the reclaim but keeps the takeover fences the cluster again, until another reclaim. A damaged takeover needed [another fix](backup-damaged-takeover-after-rollback.md).

**Test.** `TestTakeoverOfARolledBackLocationFences`.
