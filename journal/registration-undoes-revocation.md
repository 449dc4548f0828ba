# `cluster add` and `cluster replace` could undo a revocation

**Found by** a review of the code, and confirmed in unit tests.

**Cause.** A registration set a name's certificate bound to that of its config directory, even if that was lower. So an old directory restored
the certificates of a replaced or removed process. A prover's revocation was a flag in its entry, which its replacement overwrote.

**Fix.** The node checks before it proposes, so stored log entries validate as before. It refuses a certificate below the bound. A removal records
the bound for a later `add`, and a replacement records the revoked key.

**Cost.** A removed node needs a new certificate to return. The two records are new fields of the configuration, so removals and prover replacements
from before cluster version 4 have none.

**Tests.** `TestRegistrationRestoresNoRevokedCertificate`, `TestRevokedProverKeyOutlastsItsReplacement`.
