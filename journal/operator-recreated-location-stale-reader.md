# Cold reads used the manifest of a lost location

**Found by** an independent test of the operator's tools.

**Symptom.** A location was deleted and uploaded again under the same path. On an idle ledger, `audit` and `statement` then failed with a
missing chunk, while `backup --verify` passed.

**Cause.** A node's reader kept its manifest until the location's name changed. The old manifest covered the same heights with other chunks.

**Fix.** The reader also drops it when the verified manifest's number falls, which came with [the fix for a rolled-back location](backup-location-rollback-stuck.md).
That made the finder's script pass, but was not the whole cause. My first test passed even without it, which led to the cache: it returned
the lost manifest whenever both uploads ended at the same number and height. Its key now counts those falls too.

**Test.** `TestReaderFollowsALocationThatIsUploadedAgain`.
