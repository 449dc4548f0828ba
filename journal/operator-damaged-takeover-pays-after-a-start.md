# With a damaged takeover, the old cluster paid after a start or a pause

**Found by** an independent test of [the first read after a start](operator-taken-over-cluster-pays-after-a-start.md). With 50 ms per request to the location, 3 to 9 payments became final before the fencing.

**Cause.** The check gave up after 2 s, as in an outage. But a node looks at the manifests before a damaged one only in its fourth poll, which then ended later.

**Fix.** While the last poll has found damage and that fourth one has not ended, the check lasts up to 15 s. An operation that has waited 3 s for it gets `unavailable`, and is not admitted.

**Second find.** After a pause, with 300 ms per request, the first poll read the damage early, but listed the location before it reported that, and so passed the 2 s. Damage now counts from its first read (`TestDamageIsExaminedBeforeItsPollEnds`).

**Third find.** An independent review saw that one failed request after the damage made the node forget it, so the check fell back to 2 s. Damage now counts until a poll succeeds
(`TestDamageIsExaminedUntilAPollSucceeds`). This case was not run on real processes.

**Option not taken.** Looking past the damage in the first poll would let one corrupt read of a probe's answer fence a healthy cluster.

**Cost and limits.** A node that starts beside a damaged newest manifest, or with corrupt reads, admits operations after four polls instead of 2 s. A first poll of over 2 s still counts as an outage.

**Tests.** `TestFenceCheckOutlastsItsTimeoutWhileDamageIsExamined`, `TestOperationsAreRefusedTemporarilyWhileADamagedManifestMayBeATakeover`.
