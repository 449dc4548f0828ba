# Two Unicode forms of a unique reference named two accounts

**Found by** a review of this journal.

**Symptom.** `café` with a precomposed `é` (NFC) and with a combining accent (NFD) each got an account.

**Cause.** A reservation's ID derived from the reference's bytes.

**Fix.** From cluster version 4 on it derives from the NFC form. The reservation keeps the first caller's spelling, and the creation takes that one, so a form
that is longer in NFC still fits in 128 bytes. A read tries the exact bytes, then NFC, then NFD, so every earlier reservation and import keeps its account
and is found from the other form. A new import refuses two forms of one reference as a duplicate.

**Rejected.** Normalizing the request: a reference that was stored in NFD would get a second account. Applying the rule in version 3: a node of the
previous release would not see the reservation, and would make another.

**Cost.** A reference with such characters takes up to three reads instead of one. An earlier reference that is neither NFC nor NFD is [found only by its own bytes](imported-form-gets-second-account.md).
A reservation that is still unordered at `finish-upgrade` [needed a rule of its own](late-reservation-moves-a-reference.md).

**Tests.** `TestUnicodeFormsOfAReferenceShareOneReservation`, `TestUnicodeFormsOfVersion3KeepTheirAccounts`, `TestUnicodeFormsOfAUniqueReferenceNameOneAccount`.
