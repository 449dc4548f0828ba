# A writer of the history location could rebind imported references

**Found by** a review of the first data's download (kubernetes.md, "Opening balances").

**Symptom.** With two records' accounts exchanged and their checksums recomputed, a node that downloaded its opening data answered `FindAccounts("alice")` with Bob's account. A restore took the same table.

**Cause.** The genesis had each shard's root, but nothing of the table. The objects' hashes and the records' checksums need only what the location holds.

**Fix.**

- A new genesis has the table's SHA-256 hash, and its chain ID covers that. `SaveReferences`, through which every download and restore passes, refuses another table. A genesis without the hash keeps its chain ID.
  The hash was first left out of the chain ID for the sake of earlier clients. But a restore takes the genesis from the location too, and in a0d667e3 only `audit`, `backup` and `restore` compute the ID from its fields, none of which reads format 6.
- An earlier genesis cannot change. Its nodes hash their tables after each start and report that in their `HostReport`, which a0d667e3 ignores. The activation of cluster version 6 requires that all agree, and records the hash in the configuration.
  A node whose table differs answers `unavailable`, and gives that table to no backup or location. A restore checks the hash and keeps it; from an earlier backup it records that of the restored table.

| Rejected option | Reason |
| --- | --- |
| Check the configuration's hash during the download | The download precedes the node's first contact with the chain |
| Hash before the node starts | It would delay every restart's payments by the read of 24 bytes for each account |
| Take the hash of a majority, or of the node that serves the call | Those nodes may have downloaded the same wrong table |
| Record an empty table if no node has one | An operator could no longer bring back a table that all nodes had lost |

**A wrong guess** was that a lookup reads the table after it has confirmed its height. It reads the table first, so a node with a view from before version 6 now confirms that view before it answers.

**Cost.** A new ledger hashes the table while it writes it, and never again. A node of an earlier import reads its whole table once after each start, and unique references on that node wait for it. One damaged record then stops all of that node's
lookups, and not only those that read it. In version 5, such a node confirms its height once more for each call with unique references. Payments are not affected.

**Not covered,** for an earlier import only: a table that all nodes had wrong before the activation; a ledger in which no node had a table then; and a restore from a location whose writer has also changed the hash in the stored configuration, which no chain hash covers.

**Tests.** `TestDownloadRefusesReboundReferences`, `TestCheckedTableOfAnEarlierImportFollowsTheConfiguration`, `TestCheckedTableResumesAfterAFailedRead`, `TestActivationCommitsOnlyAnAgreedHashOfTheReferences`,
and on real processes from a0d667e3 on, `TestUpgradeCommitsTheReferencesOfAnEarlierImport`.
