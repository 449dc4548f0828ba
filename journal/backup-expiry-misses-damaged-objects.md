# Expiry deleted intact local history although the location's copy was damaged

**Found by** a review of the limits of [an earlier fix](backup-expiry-with-emptied-location.md).

**How it showed.** In a simulation, one bit of each index table was flipped, or each state object cut in half, after the read-back. The cold height then rose from 1 to 8, and the
nodes deleted the only good copy.

**Cause.** The check before each step read one byte of each object. For the content it relied on the read-back, which is as old as the retention.

**Fix.** The check reads each chunk, index table and state whole, and compares it with the hash in its name. It holds eight objects at a time and ends at the first failure. The interval to the
next step now starts when the check ends, so a slow check makes larger steps instead of running all the time.

| Option, considered but not built | Why not |
| --- | --- |
| Remember which objects an earlier step has read | A table covers several steps, and can be damaged between them. The test does exactly that |
| The store's own checksum, such as an ETag | It describes what was written, and a directory has none |
| Read every summary in every step | One covers up to 256 snapshots or more, so the same gigabytes would be read for days. It has no entry of its own, so only the steps at its ends read it whole, and the others check its length |

**Cost and limits.** All history is read from the location a second time. Each step also reads the newest state, and the tables and states of the snapshots that it touches: at 40 million accounts
a state is 640 MB. The time was not measured. Damage to anything but a chunk stops the expiry until the object is put back. Damage after the deletion is the store's to prevent.

**Test.** `TestExpiryWaitsForDamagedObjects`, which also requires that expiry resumes.
