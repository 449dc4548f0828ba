# A restore from a backup missed a location that no block names

**Found by** an independent test of the restore.

**How it showed.** After `set-history`, `cluster seal` and `backup`, with no block in between, a restore from the backup and then one from the location both succeeded. Both clusters paid one account's whole balance.

**Cause.** The restore took the old cluster's location from the configuration at the last block. A later `set-history` is in no block. A copy of the location from before the seal had the same gap.

**Fix.** Each manifest has the cluster's location in `Settings.HistoryLocation`, and the restore checks and claims that too. Earlier releases ignore the field, so it needs no cluster version.
A backup from before a move names only the former location. So `set-history` writes an object in `moves/` there, which a restore follows unless the cluster has uploaded there since.

| Option | Verdict |
| --- | --- |
| Order an empty block after `set-history` | Rejected. A backup can still end before it |
| Record a move in a manifest of the former location | Rejected. A replication would copy it over the new location's manifest of that number |
| Refuse a move that cannot be recorded | Rejected. The former location's outage is a usual reason for the move |
| For a copy, check `Manifest.Location` | Rejected. A repair of the copy overwrites it, and a backup by command names only itself |

**What remains.** A backup or copy that predates the first `set-history` cannot know the location. Nor can one that predates a move which was not recorded: by an earlier release, during an outage or a write protection of the former location, or because the node stopped just after the change.
A restore from it and one from the sealed location can then both pay.

**Cost.** One string per manifest. A move waits up to 3 s for the former location. The first `backup` after the upgrade writes a manifest even without new blocks.

**Tests.** `TestRestoreClaimsASealedLocationThatNoBlockNames`, `TestRestoreFollowsAMoveOfTheLocation` and `TestMoveCountsUntilTheClusterUploadsAgain`.
