# Unique references: state machines, and the last two Unicode cases

**Problem.** The rules took 766 lines of blocking code in four files of the gateway, with branches for cluster version 3 in each. Three wrong answers were open: [a race in version 3](plain-creation-takes-old-reservation.md),
[a load that moved a form between imported accounts](load-moves-a-unique-reference.md), and [a reference that only its own bytes found](imported-form-gets-second-account.md).

**Structure.** Package `reference` has `Lookup` and `Creation`, which name their next step and take its result, and `Load`, which decides from three lookups. They do no I/O. Package `gateway/references` runs them,
in batches of one kind and shard. Lookups advance in rounds, so `FindAccounts` makes one read per shard and round. Each batch of creations advances by itself, so a stalled shard delays only its own.
What reads the reservations of version 3 stays: the dating of a late one, and the mark that redirects one. The simulator can now run these machines, but does not yet.

**The race** needed a node that runs version 3. A plain creation now always has the mark.

**The load.** The earlier entry argued that no fix exists, since a node without the table cannot tell a real import with both forms from a wrong row. That is true, and the conclusion was wrong: the
node can refuse both. A real import with both forms then needs the table, or another reference for one of the two accounts. A load reserves the key of the NFC form, so two racing loads of two forms have one winner.
Only a row that the node's table has is recorded under its own bytes.

**Unnormalized references** are found only by loading their text again. The chain has the text of a reservation, and only `account-ids.csv` has that of an import.

| Option | Result |
| --- | --- |
| Document the load | The earlier state. Nothing told the operator that it was needed |
| A flag in the configuration | It cannot be written beside the previous release, and a restore from the genesis would lose it |
| Only a precondition of `finish-upgrade` | The first plan. It misses a restore of an earlier backup, which starts in version 5 |
| **A marker reservation** | Chosen. `finish-upgrade` requires it. In version 5 without it, a free reference that can have another form is refused, and all others work |

The load sets the marker after it has read the blocks before format 4, and after a file that has the existing reference of every imported account. Without an import it needs no file, so `finish-upgrade` runs it by itself.
A ledger whose import was never loaded needs nothing, since it serves no unique reference, and its load normalizes at once. A restored cluster has a new genesis configuration, so it goes by the format of its first block.

The first version loaded each reservation for its account, and so skipped one whose creation had never run. A resend then got a second account. `UpgradeReferences` copies the binding itself to the key of the NFC form.

**Not covered.** A restore that replays from the genesis takes
an import of version 3 for a later one if no block at all was ordered before version 4.

**Tests.** `TestLoadWithoutATableMovesNoReferenceBetweenImportedAccounts`, `TestUnnormalizedReferenceOfAnEarlierImportIsFoundInNFC`, `TestPlainCreationDoesNotTakeARacingReservationOfVersion3`, and on real processes
`TestUpgradeMakesEveryFormFindAReservationOfVersion3` and `TestUpgradeRequiresTheLoadOfAnEarlierImport`.
