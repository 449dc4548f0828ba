# A plain creation could take the ID of a unique reference or of the import's marker

**Suspected by** a review of the code, and **shown by** an independent test of the clients. With any `transfer` token:

- A plain creation with the reservation ID of `customer-8812` made that reference a `conflict` for ever, while `FindAccounts` called it free. One call can so block 8,192 phone numbers.
- One with the ID of the import's marker made a node without the import's table believe that all references were on the chain. It gave `alice` a second account.

**Cause.** Creations, reservations and markers share the key `(0, id)`, and their derived IDs are the same in every ledger. A caller could choose any UUID. `lacksMarker` also accepted an operation of any kind.

**Fix.** Derived IDs have UUID version 8. A plain creation with such an ID is refused as `invalid`, unless the ID derives from its own reference, as the one that the command prints for a retry does.
A resend of a creation that an earlier release recorded still gets its account: the node reads those keys first, at a confirmed height. A marker must be a reservation.

| Option | Verdict |
| --- | --- |
| Refuse version 8 | Chosen. No format changes, and it applies before `finish-upgrade`. It breaks callers that create accounts under their own version 8 UUIDs, which the changelog says |
| A key space of their own for reservations | Every lookup would read both spaces for ever, since stored reservations stay in the old one |
| Probe the next derived ID after a foreign operation | An attacker takes those too, and every lookup of a free reference would get slower with each |

**What remains.** A reference whose ID was taken before this release stays blocked.

**Tests.** `TestPlainCreationCannotTakeADerivedID` and `TestPlainCreationIsNoMarkerOfAnImport`.
