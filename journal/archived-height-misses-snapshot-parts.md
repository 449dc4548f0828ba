# The archived height did not say what the nodes lack

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore from a snapshot that was taken under load, `set-history --discard-lost-history` exited 0, and the new location never got a block: 4 of 4 runs.
`backup --repair` failed for good at a lost chunk just above the archived height: 4 of 4. With a snapshot of an idle ledger both worked.

**Cause.** Each shard's part of a snapshot ends at that replica's tip, which may be above the snapshot's height. A store that is installed from it has no block up to there, but the chain recorded only the snapshot's
height as archived. The upload, the repair and the rewind all ask the nodes for every later block, and the nodes asked the damaged location.

**Fix.** The archived height now covers every block that a store lacks, and may exceed the cold height, as it already did after an early release's archive. A restore sets it to the end of the last part.
A replica whose cold blocks end above it raises it. That one rule covers a shard that is rebuilt from the location, a history that is copied from there, and a cluster that the previous release has restored.

A repair can thus record a loss above the snapshot's height. No restore can start from that snapshot, and no other was due for up to a day. One is now due at once.

| Option not taken | Why |
| --- | --- |
| Copy the blocks between the two heights into each store | The snapshot's index lists them as cold. The store would need a second kind of local block |
| Start the cold height at the end of the last part | It must not exceed the snapshot's height, at which the orderers' state is |
| A new field for the end height | Every reader of the archived height means exactly this, and the previous release would drop the field |
| Raise it whenever the expiry reaches a snapshot | With a short retention that is the normal state, and a repair would give up blocks that the nodes have |

**Cost.** Lost ranges are heights, so a loss also gives up the other shards' blocks between the two heights: those of the seconds that the snapshot took. No format changes.

**Tests.** `TestRestoreArchivesEveryBlockThatItsStoresLack`, `TestArchivedHeightCoversAShardThatIsInstalledFromItsSnapshot` and `TestSnapshotFollowsALostChunk`.
