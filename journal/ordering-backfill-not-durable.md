# Copied chain records were never synced

**Found by** an independent test of the ordering layer. It replaced the orderers of an idle ledger one at a time, waited until each was
reported as caught up, and restarted the cluster. No orderer had the chain's records, and nothing became final again.

**Cause.** Chain writes were unsynced because a restart rewrites them from the log. That is untrue for records below an installed snapshot. Pebble keeps
unsynced writes in the process, and the next sync was the next checkpoint: 17 hours away on an idle ledger.

**Fix.** Each write that an orderer left unsynced:

| Write | Could be repeated from | Now |
| --- | --- | --- |
| A copied record | Peers, which may be replaced next | Synced before it counts in `status`, `/readyz` or `pollard_orderer_missing_records` |
| An applied record | The log, until a checkpoint or a snapshot deletes the entry | Synced before either, and each second |
| The complete height | A further copy | Synced within a second of the end of a copy |
| The deletion of expired records | The configuration | Unchanged: a start repeats it |
| The commit index | The next leader | Unchanged |

A copy also begins only once its snapshot is durable, so that the stored chain never continues a log that the snapshot has superseded.

**Cost.** One fsync for each 1,024 copied records, one for each snapshot, and at most one a second. Finality waits only for that of a snapshot.

**Tests.** `TestChainSurvivesReplacingEachOrdererOfAnIdleLedger`, `TestRecordsAreDurableBeforeASnapshotReplacesTheLog` and
`TestRecordsOfAnIdleLedgerBecomeDurable` discard unsynced writes. Each found 0 durable records without the fix.
