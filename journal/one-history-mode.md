# One history mode: a body is deleted only if the nodes can read it back

**Problem.** `archive` without a history location left a third state of a block, besides local and cold: deleted and unreadable. Every read had to know it, and four bugs came from reads
that did not: [unique references](archive-breaks-unique-references.md), [a hold's reference](operator-old-hold-loses-reference.md), [an ID's outcome](archived-id-has-no-outcome.md) and
[late debits](daily-limit-across-midnight.md). Each fix copied one more thing into an index or kept one more range of blocks. Two wrong answers stayed open, and `ignoreArchived` turned a failed
read into a sum of 0.

| Option | Result |
| --- | --- |
| Copy what each read needs before a deletion | The earlier design. A resend needs the whole record, so it can never be complete |
| Keep the state, and fail each such read | Right answers, but `archive` would still destroy the idempotency of old IDs by default |
| **Delete only below the cold height** | Chosen. `archive` asks for an early expiry, and gives a cluster without a location that one first |

**Design.**

- The store ignores the archived height. The cold height rises only after another host has read the blocks back, so it is the one permission to delete.
- A deleted segment has one meaning: read the block from the location, and fail with `ErrUnavailable` if that fails. What an earlier release archived is therefore the same case as an outage.
- `archive` writes and verifies the backup, and then calls `SetHistory` with `min_height`. Without that field, a directory on the operator's host would have been an empty one on the node, which
  `set-history` accepts: the cluster would upload to a local directory for ever. `SetArchive` refuses without a location, also for an earlier `pollard archive`.
- The command makes that call with its own token. Setting the location inside `SetArchive` would have let the `backup` scope choose where the nodes write.
- The new location's retention is at least the age of the archived height. With the default of 7 days, `--older-than 90d` would have deleted 83 days more than it asked for.
- `finish-upgrade` requires that the archived height is not above the height that was read back. The waiver is not stored: nothing behaves differently with it, and a later `set-history` still works.

**What stays.** The copies of references are still written for blocks before format 5, and never read. The previous release reads them after a rollback, and `backup --repair` must reproduce an exported
table byte by byte. Format 5 has none. `TestPreviousReleaseCanReadTheCopiesUntilFormat5` reads them with that release's keys. `copies-A-B.run` files stay listed until their blocks are cold.

**Beside the previous release,** the router takes its `is_archived` for a failed read and tries the next replica, and the decoder of receipts turns `archived` into `unavailable` or a plain unknown status.
A cluster with one node on this release was checked by hand: before and after `archive` set the location, and after that node's rollback.

**A trap.** The search for a day's first block probes backwards in growing steps. Once a deleted block was an error instead of "an earlier day", a probe that overshot into an old archive would have
refused the first debit of every limited account. The search now runs on the local blocks first, and needs the location only if none of them is from an earlier day.

A second one: a capture whose ID collides in the filter is read together with its hold, and a failed read of that hold refused it although the hold had no reference. After a waiver that ID could never run. The
read now reports the hold's failure separately, and the leader refuses only a capture that needs the reference.

**Cost.** Until `set-history`, a node on this release answers `unavailable` for archived unique references and holds' references, which the previous one read from its copies. After a waiver, a
descending statement that reaches the archive fails as a whole unless it has `fromHeight`, and on the UTC day of the archive's last block, accounts with a daily limit may be unable to make a first debit.

**Tests.** `TestOutcomeOfAnIDOutlivesAnArchive` and `TestLateDebitsThatAnEarlierReleaseArchivedAreCounted` were expected failures. `TestEarlierArchiveIsReadFromTheLocationOrUnavailable`,
`TestUpgradeRequiresReadableArchivesAndReferences`, and on real processes of the earlier releases `TestUniqueReferenceThatThePreviousReleaseArchivedIsFound` and
`TestWaivedArchiveIsUnavailableUntilItIsTheLocation`. The simulation still archives without a location, as an earlier node may, and no longer excuses any answer for it.
