# The certificate of a deleted config directory could not be revoked

**Found by** a review of the [enrollment IDs' remainders](enrollment-ids.md).

**Cause.** The chain learns the ID of a directory that was never registered only from the directory that overwrites it. If the operator had moved or deleted the first, as is natural after copying it to its machine,
no record of its ID was left, and only a new authority ended that certificate.

**Fix.** `issue` also writes each name's IDs under `authority/issued`, before the config directory. The next directory of that name supersedes them all, and its registration retires them.
A command that retires one ID would be shorter to use, but is a new interface, and the operator would still need this record to know the ID.

**What remains.** A directory that an earlier release issued and that is already gone has left no ID.

**Test.** `TestReplacementListsTheEnrollmentOfADeletedDirectory`.
