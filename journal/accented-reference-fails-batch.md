# Accented references got a batch's other creations refused

**Found by** an independent test of the wallet rules, on real processes.

**Symptom.** With one of two shards down, none of 40 ASCII unique creations was final if the call also had 10 accented ones. Without those, 17 were.

**Cause.** Creations were grouped by the shard of their NFC reservation, but their one read also covered [the other forms](unicode-forms-of-a-reference.md), on other shards.

**Fix.** They are grouped by the shards of all their forms, and [of their reservation](creations-race-on-reservation-height.md). A form is read only if the earlier ones are free.

**Cost.** A new accented reference takes up to three reads in turn, and still needs the shard of each form.

**Test.** `TestFailedShardStopsOnlyTheCreationsThatNeedIt`.
