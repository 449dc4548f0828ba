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

**Three ways to a second account, found on real processes.**

| Case | Cause | Fix |
| --- | --- | --- |
| A file with another reference for each imported account, such as its phone number, is loaded twice | The second run found every account named by its row, took the file for the account map, and set the marker | `CheckReferences` lists the rows that the table lacks, and those do not count |
| One node has lost its table, and such a file is loaded | If that node answered first, the file completed the import, and the node then called every imported reference free. It also accepted another account's imported reference | The command looks for a node with the table, and sends rows only to such nodes |
| An import of version 3 has no block before version 4, and is restored from nodes whose saved configurations are missing or damaged | The genesis configuration lacks `first_version4_height`, and the first block has format 4 | The restore sets that height above the restored one if a data directory has a version that the configuration lacks |

The first guess for the last case was any restore from the genesis. Five such restores were right, from backups and from data directories, since the record of the first block has the configuration with the activation. The true
height is lost with the configuration. One above the restored height counts no reservation as late, as 0 did.

The first search for a node with the table made 64 separate calls, and its test failed: the client sends a call to a shard's leader and a retry to the next node, so with one shard it never reached the third. `backup`
searched for the table in that way too. A call now tries every available node before it repeats one.

After `--assume-normalized`, a load without a file saw the marker, read nothing, and reported that nothing was left. It now reads the blocks in any case. With an unreadable archive and a `--timeout` below a node's own, that
read never ended, because `Call` takes such an attempt for a stream that has made progress. Each request of a load now has a deadline.

**Not covered.** If no running node has the table, nothing can show that a file with a row for each imported account is the account map.

**Tests.** `TestLoadWithoutATableMovesNoReferenceBetweenImportedAccounts`, `TestUnnormalizedReferenceOfAnEarlierImportIsFoundInNFC`, `TestPlainCreationDoesNotTakeARacingReservationOfVersion3`, and on real processes
`TestUpgradeMakesEveryFormFindAReservationOfVersion3`, `TestUpgradeRequiresTheLoadOfAnEarlierImport`, `TestNodeWithoutTheTableTakesNoOtherFileForTheAccountMap` and
`TestRestoreWithoutASavedConfigurationRequiresTheLoadOfAnEarlierImport`.
