# Two unique creations of one call raced on a height

**Found by** a review of [the fix for accented references in a batch](accented-reference-fails-batch.md), and shown with a fake node.

**Symptom.** With a new NFC and a new NFD reference whose forms are on the same two shards, two goroutines wrote `reservationHeight`. A stall of one's reservation also
withheld the other's account.

**Cause.** Creations were grouped by the shards of their forms, in order of precedence. The reservation is on the shard of the NFC form, which is first for one and second for the other.
The later steps assume one reservation shard per group.

**Fix.** The key of a group includes the shard of the reservation.

**Cost.** Such a pair is read in two groups.

**Test.** `TestStalledReservationWithholdsNoCreationWithTheSameFormShards`, which needs no race detector.
