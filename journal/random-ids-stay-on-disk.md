# IDs that are not UUIDv7 stay on the local disks for ever

**Found by** a review of the documented limits. Their entries of the ID index never expire. **This is open, and no fix keeps the other promises.**

**Proof.** An ID must never run twice, and a payment with a new ID must run while the location is down. So local data alone must tell almost every new ID from each of the n used ones. For random IDs, any such
structure that mistakes a share p of the new ones for used needs at least n × log2(1/p) bits. That grows without bound for every p below 1. A UUIDv7 escapes because its time shows that it is newer than all that is cold.

| Option, considered but not built | Why not |
| --- | --- |
| Check each random ID in the location | Every such payment would wait for it, and stop in an outage |
| Keep a filter instead of the entries | Smaller, but it still grows. Its false positives make some new payments depend on the location |
| Forget old IDs, or refuse random ones | The first pays a late resend twice. The second breaks existing clients |

**What to do.** Use UUIDv7.

**Test.** `TestLocalFilesStayFlatWithRandomIDs` is an expected failure.
