# A payment that was final above lost history had no outcome

**Found by** the load test of [the repair](one-repair.md), and later shown on a real cluster.

**How it showed.** A UUIDv7 was generated before the cold height and became final above it. After the location was lost, its lookup stayed `STATUS_UNKNOWN` and its resend was refused, although every replica had its block.

**Cause.** A search by ID failed at the first lost span whose key range included the ID, before it looked at later blocks.

**Fix.** It now searches the blocks above the last such span. An ID runs once, and its own record precedes those that refer to it. So if the first record there is the operation itself, nothing of that ID is lost.
Any other result fails as before. The payout of an escrow and a recovered operation prove nothing, since other records may precede them.

**What stays.** An early ID without a record above the loss may have paid within it, so it is still refused. No fix exists: the replicas drop those index entries, and keeping them costs 24 bytes for each transfer for ever.

**Cost.** None without a lost span. A batch with an undecidable ID now reads its other records before it fails.

**Tests.** `TestEarlyIDWhoseOperationIsAboveLostHistoryKeepsItsRecords` and `TestOnlyACheckedOperationShowsThatItsKeyHasLostNothing`. The load tests now require every receipt above the archived height, whatever its ID.
