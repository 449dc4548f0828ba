# A statement filter that is not UTF-8 looked like an outage

**Found by** an independent test of the clients, which cut "café" to 4 bytes in the `reference` of a binary `ListEntries`.

**Symptom.** A node without a replica of the shard answered `unavailable` after 5 s, so the caller retried for ever. A node with a replica returned an empty page. `externalId` did the same.

**Cause.** The binary codec's fast path does not check UTF-8, and the statement checked only the lengths. The peer transport could not encode the query, and the router took that for silent replicas.

**Fix.** `checkTextFilter` refuses both fields as `invalid_argument`. A check in the codec was rejected: it would scan the strings of every payment, and fail a whole batch for one transfer.
The finder's fuzz run of the other methods showed no further field.

**Test.** `TestStatementFilterThatIsNotUTF8IsInvalid`.
