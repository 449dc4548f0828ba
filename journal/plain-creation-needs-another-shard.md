# A plain creation was refused while another shard was down

**Found by** an independent test of the wallet rules, on real processes.

**Symptom.** In an upgraded cluster with one of two shards down, 11 of 20 creations on the healthy shard were refused as `unavailable`. The previous release created all.

**Cause.** [The check for a reservation of version 3](plain-creation-takes-old-reservation.md) reads a shard that derives from the reference, and its failure refused the creation.

**Fix.** The read gets 2 s, or half of the call's remaining time. If it fails, the creation goes on, as in the previous release.

**Still open.** A plain creation can then take the account of an interrupted unique creation of version 3 with the same reference and shard. A node that
cannot read the reservation cannot tell that case from a free reference. Closing it needs a mark in the stored creation and a second ID for the reservation, which was not tried.

**Cost.** Such a creation takes up to 2 s longer during the outage.

**Tests.** `TestFailedShardStopsOnlyTheCreationsThatNeedIt`, and `TestPlainCreationDoesNotTakeAnUnreadableReservationOfVersion3` as an expected failure.
