# A different damaged block on each replica stopped the shard

**Found by** a review of this journal. With one changed byte in a different block of each replica's log, every block had two intact copies, and the shard stayed down for good.

**Cause.** Damage closes a whole store, and a repair copied one wholly intact peer. A closed store answered no request for a body.

**Fix.** A damaged store's log stays readable through `store.Salvager`, which needs no manifest or index: it scans for records with valid checksums, resynchronizes after
an invalid one, and rereads page by page after an I/O error. Without a source for a copy, the replica opens an empty store in the staging directory and the ordinary committer fills it:
entries from the orderers, and bodies, addressed by hash, from its own log first and then from each peer. It is installed like a copy, with the damaged log's later bodies added,
since those may count towards a majority. Until then the damaged directory is unchanged, and the new store acknowledges and serves nothing. No message or file is new.

| Option not taken | Why |
| --- | --- |
| Rewrite the damaged records in place | A sector covers several records, whose positions differ between replicas and may be in no index. It would not repair a table, snapshot or manifest |
| Move the damaged store aside and start empty | A second fault during the catch-up needs a second such directory, and the previous release knows of none |

**Cost.** A rebuild replays the shard's whole history and needs the space for [what has not expired](rebuild-keeps-expired-history.md). A restart begins it again. It was not measured on a large store. After an I/O error it waits 30 s and
for a readable manifest, so that an outage of the disk does not turn an instant reopening into a replay. A shard that was archived without a location can be rebuilt only after `set-history` on its archive.

**Measured.** Real processes, 60 blocks, 2 KiB of zeros at another offset of each log: payments were final 4.8 s after the restart, all 60 resends had their first heights, and the audit passed.

**Tests.** `TestShardSurvivesDamageToADifferentBlockOnEachReplica`, `TestRebuild…` and `TestSalvager…`. `TestDamagedStoreIsNotReplacedByAnOlderOne` damaged only a manifest, which is
now repaired, so it also damages the block.
`TestUpServesOtherShardsWhenOneIsLost` failed in CI for the same reason: its shard was rebuilt after 3 s. It now destroys an ordered block on every replica.
