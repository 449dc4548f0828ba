# A former uploader kept reporting a failed expiry check

**Found by** an independent test of the fixes to backup.

**How it showed.** After a fault of the location had ended and another node had expired the history, `status` still called an intact snapshot missing.

**Cause.** Only a repetition of the check cleared its error, and only the uploader repeats it.

**Fix.** A node that is not the uploader drops the error. The new uploader makes the same check, and reports a fault that persists.

**Cost.** None.

**Test.** `TestFormerUploaderDropsItsExpiryError`.
