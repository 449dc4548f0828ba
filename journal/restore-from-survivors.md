# A restore uses every surviving copy

## The problem

A restore read only the history location. Three runs of 34da23f lost final payments whose blocks were on intact disks:

| Failure | Lost |
| --- | --- |
| One shard's nodes are destroyed with a block that was not uploaded. The upload stops at that height, and the other shards pay for 20 s | All 5,880 later payments of the healthy shards, with exit 0 |
| Every process is killed at 2,000 transfers/s | Up to 1,039 |
| Three orderers are lost, without a location | Everything: `backup` needs an ordering majority |

[Limits of recovery](limits-of-recovery.md) had argued that a restore cannot know of later blocks. That holds only for a restore that looks at nothing but the manifest.

## What each source has

| Source | Chain entry | Proof and configuration | Body |
| --- | --- | --- | --- |
| Location | yes | yes | yes |
| Orderer's chain and raft log | yes | yes | no |
| Node's block log | for its shards, in commit records | no | for its shards, also of dropped blocks |

A block needs an entry and a body with that entry's hash. The replay then makes every check that it makes on a location's block, so a wrong
choice among the sources can fail a restore but cannot give a wrong balance.

## Decisions

**The most up-to-date raft log counts beyond its commit index.** The stored commit index lags, so after a kill the last final blocks are above it. Taking an entry that
was never committed finalizes operations whose outcome was open, which is allowed. With fewer than three orderers, that log may be a deposed leader's.
So a final block at the same height, or the link from the next one, overrules it back to the last height that a final block confirms.
If no source overlaps it, nothing can tell a replaced tail from a committed one. The restore keeps it, since that cannot lose a final payment.

**Two final blocks at one height end the restore with an error.** A vote among directories would hide a fork that the operator must know of.

**A body without an entry is not restored.** It may have been reported as dropped. Ordering such bodies anew was rejected also because a consumed segment
contains its sender's height, so the original order would have to be guessed. Recomputing the entry from the next one needs a search over its timestamp in microseconds, which
is infeasible for two missing entries in a row. These bodies are listed as unknown unless three whole raft logs show that they were not final. They do not cause a refusal:
a node that outlives the orderers always has some. One that has consumed a credit proves that credit's height final, and that does.

**A commit record is written at once, without a sync.** It used to wait in memory for the next body's sync or an idle second, so the disk of a killed node lacked the
entries of its last blocks, and each shard lacked other ones. With 4 shards, 3 nodes and 2,000 transfers/s offered on 3 busy cores, every process was killed 5 times, and each
node's directory was restored alone, beside the location. Data of 34da23f lacked 100 final payments in 3 of those 15 restores, and data of this release none, nor in 30 further ones. The location alone lacked up to 2,000, and all directories together none.
A sync for each commit would double the log's syncs, and still not cover a block that this node had not yet heard of. After a power loss, or for that last moment, only an orderer's directory or another node's has the entry.

**A node's position file counts as evidence.** I had overlooked it, and an independent test found two losses with exit 0: a surviving node that hosted only an idle shard, and a power loss
that took the last commit record. A node syncs that file, with a height and its chain hash, before it exposes the height. It therefore bounds all that the node has reported as final, for every shard.

**Any known loss needs `--discard-above`.** The first design refused only if final bodies survived above the gap. But a location and one orderer prove that blocks are
missing without having any of them, and they may be on a node that the operator forgot. So the test is the greatest height that any source knows to be final.
The flag takes the height so that it cannot sit in a script and accept a larger loss later. Replaying the later operations was rejected: expiries, new account IDs and partly surviving
splits would end IDs with other outcomes than their receipts had. `unrestored.json` has them in the feed's form instead, which a backend already parses.

**A restore from the location alone learns of the loss in two ways.**

| Option | Result |
| --- | --- |
| Put the chain's height into every manifest | Rejected. It is always a few blocks above the uploaded one, so every restore would need the flag, and the flag would mean nothing. A stuck upload also writes no manifest |
| An object under `backlog/`, once the lag exceeds 5 s | Built. The worst measured lag during a change of uploader is 2.4 s. One object covers a stall, since only its being above the uploaded height matters |
| Ask the recorded endpoints for their height | Built. It covers a location that was unwritable, if any node still runs |
| Stop all payments when the upload stops | Rejected. A location's outage would stop the ledger |

What remains is a cluster whose nodes are all silent, and whose location was unwritable or less than 5 s behind. Its location is then byte for byte that of a cluster that ordered nothing more.

**Lost proofs are recorded in the block stream.** The first block without a proof gets a configuration with `last_unproven_height`. The audit reads configurations from the
same stream, so it needs no new call, and the range follows the blocks through uploads, snapshots and later restores. The first idea was a field of `wire.Generation`; a later
restore at a lower height deletes that generation and keeps its unproven blocks. Proving the blocks again would cost 0.2 s of a core for each and show nothing that the audit's
re-execution does not. The configuration is the newest surviving one: what a replay needs of it only grows. If that lacks a token whose operations survive, the caller's number is reserved as `lost-token-N`.

**The data directory gets a copy of the genesis.** I had assumed that it had one. It was only in the config directory, and the chain ID covers a creation time and a salt key that no block has.
Imported opening balances stay in the config directories, at 16 bytes or more for each account.

**The sources are indexed on disk.** A merge of the logs in memory needs a position for each block of the current segment of each replica: an estimated 7 MB for a segment of small blocks, times 192 replicas.
It also cannot rely on a body being near its commit, since a replica that catches up stores new bodies among old ones. A temporary Pebble database sorts the entries by height and the bodies by shard and number instead.
A scan goes from the newest segment backwards, and the store's manifest lets it skip those below the snapshot. Pebble's read-only mode still truncates its `LOCK` file, so the orderers' databases are opened without that lock, under the lock of the data directory.

## Measurements

One run each of `BenchmarkRestoreFromOneNode`, on 3 cores of a busy 32-core EPYC machine: one node's directory with 8 shards and 80,000 accounts, no cross-shard transfers, restored to 5 orderers and 3 nodes.

| Blocks | Transfers | Time | Of that, the index | Greatest live heap |
| --- | --- | --- | --- | --- |
| 100,000 | 100,000 | 9.2 s | 1.8 s | 32 MiB |
| 1,000,000 | 1,000,000 | 89 s | 20 s | 161 MiB |
| 3,000 | 3 million | 1.6 s | 0.1 s | 350 MiB |
| 30,000 | 30 million | 20 s | 0.6 s | 665 MiB |

I had expected the index to be the risk for memory, but the last row first took 2,234 MiB and 18 s, and the one before it 448 MiB. The cause was older: a store never makes a commit wait, since a node's load paces it, and
the replay outran the one flush that 3 cores allow. The replay now holds a block's slot until its store has caught up, which bounds each store at two memtables and the 512 pending blocks. The first two rows are from before that change.

A real cluster with 4 million accounts in 2 shards was killed after 3.9 million transfers. Its location alone restored in 1.6 s, from a snapshot. With all eight data directories that took 4.0 s.
