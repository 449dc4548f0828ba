# One failed write gave a restored cluster no location

**Found by** an independent test of backup; the related faults by code review.

**How it showed.** One 503 during `restore --generation 7` gave a cluster without a backup, and no warning.

**Cause.** Any error of the probe counted as write protection. Likewise, a proxy's 404 counted as a missing object, because minio-go derives
`NoSuchKey` from the status alone. The takeover also came before the processes' data was written, so a full disk left the old cluster fenced and no new one.

**Fix.** Only `EROFS`, a denied permission and an S3 error document with `AccessDenied` mean write protection, and only such a document with `NoSuchKey`
means a missing object. A range past an object's end is damage. A location never changes owner without a probe and a check of conditional writes. The takeover
is the last step before `cluster.json` is written, which works because its manifest number follows the probe's. A restore without a location says so.

**Cost and limits.** A restore fails where it used to go on. The takeover and the local commit cannot be atomic: if the response to the takeover is lost,
or that last file fails, the error says that the location may have changed owner.

**Tests.** `TestFailedWriteIsNotTakenForWriteProtection`, `TestRestoreThatFailsWhileWritingTheClusterFencesNothing`, `TestTakeoverNeedsConditionalWrites`,
`TestOnlyAnErrorDocumentDescribesAnObject`, `TestRangeOfATruncatedObjectIsDamage`.
