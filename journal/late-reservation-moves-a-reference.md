# A reservation of version 3 that was ordered after the upgrade moved a reference

**Found by** a review of [the fix for Unicode forms](unicode-forms-of-a-reference.md), and shown with a fake node.

**Symptom.** After `finish-upgrade`, the NFD form of `café` found the account of its NFC form. A reservation of the NFD bytes, sent before, was then ordered, and that form named another account.

**Cause.** A reference's exact bytes have precedence, so that forms which version 3 gave to different accounts keep them. Nothing told those reservations from a late one.

**Fix.** The orderers record the first height of version 4 in the configuration, and a restore keeps it. A read that finds a reservation of version 3 with several forms reads it again below that height.
If it is absent there, it counts only under the key of the NFC form, and only if the other forms are free. The call that sent it catches up with the chain before it reads the binding, so it
gets the other form's account, or an unknown outcome that a resend settles.

| Rejected | Why |
| --- | --- |
| Let a leader refuse such a reservation in format 4 | A block of format 3 that is already sealed is still ordered after the activation |
| Let a new creation also occupy the key of the NFD form | A read alone has already given the answer that the late reservation changes |
| Ignore every late reservation | One with the NFC key would block its reference for ever |

**Cost.** In an upgraded cluster, a second read of the same shard for each reference of version 3 that has several forms. A load for an imported account is exempt, and
[can still move a form](load-moves-a-unique-reference.md).

**Tests.** `TestReservationThatIsOrderedAfterTheUpgradeChangesNoBinding`, `TestCreationOfVersion3CompletesNoReservationThatIsOrderedAfterTheUpgrade`, `TestActivationOfVersion4RecordsTheNextHeight`.
