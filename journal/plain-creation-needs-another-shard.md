# A plain creation is refused while another shard was down

**Found by** an independent test of the wallet rules, on real processes.

**Symptom.** In an upgraded cluster with one of two shards down, 11 of 20 creations on the healthy shard were refused as `unavailable`. The previous release created all.

**Cause.** [The check for a reservation of version 3](plain-creation-takes-old-reservation.md) reads a shard that derives from the reference, and its failure refused the creation.

**First attempt.** The check itself: it stops a plain creation from taking a unique reference's account, and caused this bug.

**Second attempt, undone.** The read got 2 s, and after a failure the creation went on, as in the previous release. A review showed that it could then take the
account of an interrupted unique creation of version 3 for ever. That traded a temporary refusal for a wrong answer, so the creation is refused again.
Only an archived reservation, which names no account, lets it go on.

**Still open.** A node that cannot read the reservation cannot tell it from a free reference. A fix needs a mark in the stored creation and a second ID
for the reservation, which was not tried. A creation with its own `id` skips the read.

**Tests.** `TestPlainCreationNeedsOnlyItsOwnShard` is an expected failure. `TestPlainCreationDoesNotTakeAnUnreadableReservationOfVersion3` fails with the second attempt.
