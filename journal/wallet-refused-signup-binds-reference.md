# A refused sign-up bound its reference to a treasury account

**Found by** an independent test of a wallet backend, and by one of the clients.

**Symptom.** A treasury account had the reference `float`, without `unique`. A unique creation of `float` was refused as `conflict`, and
from then on `FindAccounts` returned the treasury account. With equal `treasury` flags the sign-up was final and got the old account.

**Cause.** A unique creation and a plain one without `id` derived the same ID from the reference. The reservation became final first, and
named whatever account had that ID on its shard.

**Fix.** From cluster version 4 on, a unique creation derives its ID in a namespace of its own. The reservation records that in
`UsesUniqueID`, so earlier reservations keep their accounts. Before version 4, a node reads the ID first and refuses a used one as
`conflict` without reserving. That read alone was rejected as the fix: a plain creation can still take the ID between the two steps.

An imported or loaded reference now has the rule of a created one: a request with another `treasury` is a `conflict`. Returning the account
in both cases was rejected, since a sign-up would then get the treasury.

**Cost.** One flag in an operation's encoding, which only format 4 uses. A creation of a loaded reference reads its account. A reservation
never changes, so a reference that is already bound wrongly stays so, and reservations from before version 4 needed [a further check](plain-creation-takes-old-reservation.md).

**Tests.** `TestUsedCreationIDIsRefusedWithoutAReservationBeforeVersion4`, `TestUniqueCreationNeverTakesTheAccountOfAPlainOne`.
