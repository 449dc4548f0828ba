# A plain creation was refused while another shard was down

**Found by** an independent test of the wallet rules, on real processes.

**Symptom.** In an upgraded cluster with one of two shards down, 11 of 20 creations on the healthy shard were refused as `unavailable`. The previous release created all.

**Cause.** [The check for a reservation of version 3](plain-creation-takes-old-reservation.md) reads a shard that derives from the reference, and its failure refused the creation.

**First attempt.** The check itself: it stops a plain creation from taking a unique reference's account, and caused this bug.

**Second attempt, undone.** The read got 2 s, and after a failure the creation went on, as in the previous release. A review showed that it could then take the
account of an interrupted unique creation of version 3 for ever. That traded a temporary refusal for a wrong answer, so the creation was refused again.
Only an archived reservation, which names no account, lets it go on.

**Fix.** From cluster version 4 on, the plain creation reads nothing. It keeps its ID and is stored with a mark, which a resend's comparison ignores. A reservation
of version 3 whose creation ID has that mark names the creation with the unique ID instead. The account's shard runs the old ID once, so it alone decides which of two racing
creations came first, and every reader agrees. A unique creation therefore submits the old ID, reads its record, and submits the unique ID if that is marked.

**Cost.** One more read of the account's shard for a unique creation whose reservation is of version 3. Version 3 has no mark, so until `finish-upgrade` a plain creation still needs the other shard.

**Tests.** `TestPlainCreationNeedsOnlyItsOwnShard`. `TestPlainCreationDoesNotTakeAnUnreadableReservationOfVersion3` fails with the second attempt.
`TestPlainCreationsKeepTheirAccountsAcrossTheUpgrade` runs real processes.
