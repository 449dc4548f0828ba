# After an archive without a history location, an archived ID's outcome is unknown

**Found by** a review of the documented limits. A resend or lookup gets `STATUS_UNKNOWN` with the reason `archived`. The ID never runs again, and the outcome is intact in the archive. **This is open.**

**Cause.** The outcome is part of the block's body, which `archive` is asked to delete. The ID index keeps a fingerprint, a position and a checksum.

| Option, considered but not built | Why not |
| --- | --- |
| Keep a copy of each record, as for [unique references](archive-breaks-unique-references.md) | A resend is compared field by field, so the copy is the record. The archive would free nothing |
| Keep only the status in the index | A resend with another amount would get `STATUS_FINAL` instead of `conflict`: a wrong answer for a missing one. The index has the checksum of the executed record, and 32 bits of CRC prove no equality. Existing archives would not gain either |
| Let the nodes read the archive | That is `set-history`. Without it, the archive may be a directory on the operator's host, or a bucket for which the nodes have no key |

**Why no fix is possible.** A lookup returns the whole operation, and a body is little more than its operations. So nodes that can answer for every archived ID
either hold the bodies or can read the archive. The first is no archive, and the second is a history location. A status and a strong digest for each ID could answer resends alone,
but not lookups, and would add that digest to the index of every payment. The present answer is the documented one, and claims no outcome.

**What to do.** Run `pollard cluster set-history` with the archive's location.

**Test.** `TestOutcomeOfAnIDOutlivesAnArchive` is an expected failure.

**Closed since** by [a later design](one-history-mode.md).
