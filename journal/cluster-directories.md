# Cluster directories, first data and certificates

## How an orderer gets its first data

An empty directory must never start a chain: five orderers that lose their disks would otherwise reset every balance.
But a new machine's directory is empty too.

| Option | Verdict |
| --- | --- |
| A `--bootstrap` flag | Rejected. It stays in the unit file or in `argv`, and fires again on the day a disk is lost. |
| A one-time marker in the config directory | Rejected. Config is read-only in containers, and config management restores the marker. |
| `init` writes `data/orderer-N`, and the operator copies it once | Chosen. Copying it again later is just an old disk, which recovery already handles. |

These were argued, not measured.

## Identity of a data directory

`owner.json` has the chain ID, the cluster ID and the process name. The cluster ID is the SHA-256 of the genesis file, so
it is also that file's checksum. It covers the prover keys, so a restored cluster gets a new one and keeps its chain ID.
The lock is `flock` on the directory itself, so a refusal writes nothing.

Wrong guess: the file first had no checksum, since every field is compared with its expected value. That detects a flipped
bit, but reports it as "another chain" and needs an operator, while every other damaged file is repaired from peers. Now the
record has a checksum, which puts any other owner's record about 60 bytes away. One within 16 bytes of the expected record is
rewritten. A flip that yields another format version is still refused.

## Placement

The first version chose each leader's successor greedily. With 9 nodes in 3 zones, one node took 3 of a failed leader's 8
shards, and a test caught it. Reusing the augmenting-path search that balances the leaders gives at most 2. Adding a sixth
node to five copies 32 replicas, which is the minimum.

## Smaller decisions

- A certificate and its key share a file, so a reload cannot pair a new certificate with an old key. A process refuses to load
  a certificate that its own `ca.pem` does not cover. Replacing the authority takes three steps, because any two processes
  must interoperate while they are one step apart.
- SIGTERM hands over and SIGINT does not. `up` stops its children with SIGINT, since a handover among nodes that all stop only
  waits. No component has a clean shutdown, so every restart exercises crash recovery.
- `--base-port` may differ when a directory is reopened; otherwise a copied directory could not start where its ports are
  taken. The addresses are on the chain, which cannot be reached without them, so the config directories pin the new ones
  and the nodes propose them.

## Rolling back a release

The orderer's checkpoint moved out of Pebble, and blocks got a salt, with no change of any directory's version. The first release,
started on such data, reported `log entry 1026 follows entry 1` on all five orderers and moved their data to `damaged`. The newer
release then found five empty orderers and did not become ready either.

The version in the orderer's `IDENTITY` protects the orderers only, so `owner.json` has version 2 as well. A process writes it before
it opens any other file, and the first release refuses it as early.

## Garbage collection and prover priority

A node's heap is mostly account arrays without pointers, which cost little to collect. The daemon uses GOGC=50 for a large
heap, and at least 256 MiB (node) or 64 MiB (other roles) between collections for a small one. One run each, with 40 million
accounts at 60,000 transfers/s for 10 s, on 32 cores that other work kept at a load of about 30:

| Setting | Resident MB: 3 nodes | 5 orderers | 4 provers | Collections of node-1 |
| --- | --- | --- | --- | --- |
| adaptive | 4,725 | 555 | 374 | 10 |
| GOGC=100 | 5,873 | 446 | 150 | 11 |

Proofs of 200 ms had a p99 of 457 and 568 ms in these runs, so their latencies and CPU times support no conclusion. For the same
reason a trial of local provers at nice 10 was abandoned. They run at normal priority.
