# A plain creation took a reservation of version 3

**Found by** a review of [the fix for a sign-up that bound a treasury account](wallet-refused-signup-binds-reference.md), and shown with a fake node.

**Symptom.** A unique creation had reserved its reference in cluster version 3 and was interrupted. A later creation with that reference, without
`unique` and `id`, became the reference's account.

**Cause.** Such a reservation names the creation on its shard whose ID derives from the reference, and a plain creation derives the same ID.

**Fix.** Before it submits such a creation, a node reads the reservation. If that waits for this very ID, the creation is refused as `conflict`.
Clusters that began in version 4 and were never restored skip the read.

**What no fix can change.** In version 3 the two creations are the same bytes, and so is the reservation that came before or after. So a reference that is
already bound to a plain account cannot be told from a right one, which the first test of this bug had asked for. For the same reason, two calls that
race before `finish-upgrade` can both pass their reads: only a field that version 3 lacks could order them.

**Rejected.** Another ID for the plain creation: once the unique one has run, a resend could not tell which of the two IDs was its own.

**Cost.** In an upgraded or restored cluster, a creation without `unique` and `id` needs one read of another shard, and [is refused](plain-creation-needs-another-shard.md) if that fails.

**Tests.** `TestPlainCreationDoesNotTakeAReservationOfVersion3`, and `TestPlainCreationLosesARaceWithAReservationOfVersion3` as an expected failure.
