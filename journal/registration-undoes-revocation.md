# `cluster add` and `cluster replace` could undo a revocation

[Enrollment IDs](enrollment-ids.md) have since replaced these bounds and their tests.

**Found by** a review of the code, and confirmed in unit tests.

**Cause.** A registration set a name's certificate bound to that of its config directory, even if that was lower. So an old directory restored
the certificates of a replaced or removed process. A prover's revocation was a flag in its entry, which its replacement overwrote.

**Fix.** The node checks before it proposes, so stored log entries validate as before. It refuses a certificate below the bound. A removal records
the bound for a later `add`, and a replacement records the revoked key.

**Cost.** A removed node needs a new certificate to return. The two records are new fields of the configuration, which need cluster version 4.

**Tests.** `TestRegistrationRestoresNoRevokedCertificate`, `TestRevokedProverKeyOutlastsItsReplacement`.

## Revocations from before cluster version 4

The first fix left both cases open for revocations of version 3, on the guess that their information was lost. That was only half true.

| Revocation of version 3 | What remains of it | Result |
| --- | --- | --- |
| A removed node | The name, without a time | `finish-upgrade` records its own time as the bound, which is later than the removal. A certificate that was issued between the two must be issued again. `TestRegistrationUndoesNoRemovalOfVersion3` |
| A replaced prover, through the commands | The bound on its certificates | The old config directory was already refused. The test that showed the bug had omitted `certificateNotBefore`, which the commands always send. `TestOldConfigDirectoryUndoesNoProverReplacementOfVersion3` |
| The same, if an administrator sends the old key with a newer certificate or none | That the provers differ from the genesis | [A new key must show its age](forgotten-prover-key-is-accepted.md) |
