# A plain creation took a reservation of version 3

**Found by** a review of [the fix for a sign-up that bound a treasury account](wallet-refused-signup-binds-reference.md), and shown with a fake node.

**Symptom.** A unique creation had reserved its reference in cluster version 3 and was interrupted. A later creation with that reference, without
`unique` and `id`, became the reference's account.

**Cause.** Such a reservation names the creation on its shard whose ID derives from the reference, and a plain creation derives the same ID.

**Fix.** Before it submits such a creation, a node reads the reservation. If that waits for this very ID, the creation is refused as `conflict`.

**What no fix can change.** In version 3 the two creations are the same bytes, and so is the reservation that came before or after. So a reference that is
already bound to a plain account cannot be told from a right one, which the first test of this bug had asked for. For the same reason, two calls that
race before `finish-upgrade` can both pass their reads: only a field that version 3 lacks could order them. A lock or a second read among upgraded nodes would not do: a node of the previous
release takes no lock, and a second read comes after the binding that `FindAccounts` already shows.

**Rejected.** Another ID for the plain creation: once the unique one has run, a resend could not tell which of the two IDs was its own.

**Cost.** In cluster version 3, a creation without `unique` and `id` needs one read of another shard, and is refused if that fails. Version 4 [marks the creation instead](plain-creation-needs-another-shard.md).

**Tests.** `TestPlainCreationDoesNotTakeAReservationOfVersion3`, and `TestPlainCreationLosesARaceWithAReservationOfVersion3` as an expected failure.

**Closed since** by [a later design](references-as-state-machines.md).
