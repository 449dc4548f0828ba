# A suspended shard consumed credits before its limits were repeated

**Found by** a design review, and shown by an independent test. A `dailyCreditLimit` of 0 was lost, another shard paid the account 77 during the suspension, and the account kept all of it.

**Cause.** The suspension covered only the shard's own operations. Incoming limits apply when a credit is consumed, which the leader did at once.

**Fix.** A suspended leader sees an empty inbox. That is a choice of the leader, so it needs no new format. A confirmation from that time has consumed nothing, so the reopening makes the leader consume up to its height before it counts again.
A suspended coordinator would now neither pay nor return an escrow, so other shards refuse to fund one.

Refusing all payments to the shard was rejected: it misses the credits that waited during the outage, and stops payers that the inbox could serve.

**Cost.** A long suspension fills the inbox, and payers then get `inbox_full`. An escrow that was funded during the outage is returned only after the reopening.
**Tests:** `TestSuspendedShardConsumesNoCredit`, `TestConfirmationOfASuspendedShardEndsWithTheReopening`, `TestNoEscrowIsFundedForASuspendedCoordinator`.
