# Backup and archive: blocks, not files

## Problem

A backup must be online, incremental, and consistent at one height over 64 shards and the orderers. The archive
must never hold the only copy of something that was not verified.

## Options

| Option | Assessment |
| --- | --- |
| Copy each store's checkpoint and an orderer's database | The first plan; not built. The checkpoints are at 64 different heights, and their indexes cannot be cut back. Merges and snapshots rewrite files, and replicas' files differ, so increments would be large. A restore would only copy. |
| **Copy the genesis and the ordered blocks** | Chosen. Every height is consistent, an increment is exactly the new blocks, the chain hash verifies them, and the archive is the same objects. A restore re-executes, so its time grows with history. |

The command does the copying, through the API that the audit uses, so the nodes need no object store credentials.
The price is that a node cannot read archived history: it says so, and never executes such an ID again.

minio-go is the S3 client, with credentials from the environment only. Tokens are not restored, because that
would revive those that were revoked after the backup.

## Measured

40 million accounts, 64 shards, 3 replicas, 4.9 million transfers (30% cross-shard) in 13,378 blocks, to a
directory, on one 32-core EPYC machine with other work on it (load average 21 to 70).

| | Seconds |
| --- | --- |
| Full backup of the idle cluster, 192 MB (39 bytes per transfer) | 1.73, 1.80, 1.69 |
| Backup with no new block | 0.05 |
| Restore, decoding on one goroutine | 5.02, 5.67, 5.43 |
| Restore, decoding in parallel (run alternately with the above) | 4.12, 4.56, 4.97 |
| `pollard up` on the restored directory | 1.8, 1.6, 1.7 |
| `pollard audit` of the restored cluster, which passed | 13.7 |

S3 was tested for correctness against SeaweedFS 4.18, and not timed.

## Wrong guesses

- Each run first wrote a manifest with only its own chunks. A run every minute would have made a restore follow
  half a million manifests a year. A manifest now repeats its predecessor's chunks until it has 64.
- Balances at archived heights were expected to stay readable, since the account history stays. But the `incoming`
  part of a balance comes from later block bodies, so such a read may be refused.

## Open

Archiving removes a little over half of a node's growth. The ID index must stay for ever. The account history
and the orderers' headers and proofs could move too.
