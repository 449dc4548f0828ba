# Fencing is a seal on the chain

## Problem

A restored cluster and its original can both spend the same money. Up to cluster version 4, `restore` took silence for death, wrote a takeover into the one
sequence of manifests, and relied on the old cluster to read it and set a flag that only its gateways obeyed. Some 40 entries of this journal concern that fence, with patches for
starts, pauses, moves, damage, rollbacks, stale listings and reclaims. Five known issues remained, each with a failing test.

| Known issue | Cause | Now |
| --- | --- | --- |
| A fenced cluster showed operations as final | The orderers did not know of the fence | `applyRun` refuses every block of a sealed chain |
| A paused writer missed a takeover, and could fence the restored cluster | All generations competed for the same manifest numbers | Each generation has its own prefix |
| An old cluster that could not read its location kept paying | A restore assumed that it was dead | A restore needs the seal or `--replaces-generation` |
| Two locations could issue one generation | Only a random draw separated them | The new generation is above the asserted one |
| A removed node blocked a restore | A node answered for its cluster without asking it | It answers only after a confirmed read of the chain |

## What no protocol can do

Two things are promised: payments continue while the location is down, and a destroyed cluster can be restored from its location alone. A cluster that is cut off from the
location and the restoring host receives the same messages as in an outage, so it pays. The restore receives the same as if that cluster were destroyed, so it must be able to succeed
([the full argument](backup-unreachable-cluster-is-not-fenced.md)). Only a person can know which is the case. What can be changed is whether that person has to say so.

These therefore remain, and each needs `--replaces-generation`:

- **The asserted generation still runs.** It pays until it reads its location, and what it has ordered since the restore began is not in the restored cluster.
- **A later generation has run, and no source knows it.** The restored cluster lacks its payments, and with a chance of 1 in 2,000 at 64 shards gets its number.
- **A sealed ledger is restored twice, first from elsewhere, while its location cannot be reached or written.** That location then looks exactly like one from which nobody has restored, and the same holds if it loses
  the restore's objects. The earlier restore warns of this if a source names that location. A copy with the original's name, such as the same path on another site, cannot be told from it, and needs no flag.
  The earlier restore has since come to [refuse instead of warning](restore-sealed-ledger-twice.md).

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What stops the old cluster | A lease in the location | An outage of the location would stop payments, and clocks would decide safety |
| | A flag that the gateways obey | That was version 4. An operation that has passed its gateway is still ordered, so receipts had to be hidden, and reads still showed them |
| | **A field of the configuration that `applyRun` checks** | Chosen. The seal has a position in the log, so whatever is final precedes it, and no receipt needs hiding. The configuration can still change: tokens stay revocable, and reads keep their leaders |
| Undoing it | `--reclaim` | Removed. It needed a proof that the other cluster had never paid and a promise that it never would. Restoring again costs seconds, and with the old disks loses nothing |
| How a number names a manifest | A prefix beside every stored number | The configuration, manifests and snapshots hold six such numbers, and compare them with one another |
| | **The generation in the number**, as in an epoch | Chosen: `(generation + 1) × 10^12 + index`. Numbers ascend across upgrades and restores, and the reader, the verifier and the rewind did not change |
| Finding the newest manifest | Following the successor objects from the first generation | One lost object would silently restore an old generation |
| | Listing the prefixes | A stale listing would do the same |
| | **Both** | Chosen. It costs one listing and one read more |
| Noticing a live cluster | The probe, 6 s | Kept only for a location of version 4 |
| | **Its API, and 2 s without a new block in the location** | Chosen. An idle cluster that neither shows has uploaded everything, and seals itself. After a seal only the API is asked |
| A damaged successor object | Seal | One flipped bit would end a ledger for good |
| | **Suspend proposals** | Chosen. The same holds for a location with blocks that the cluster lacks, or with a later generation's manifests and no successor object |

The rule for starts, pauses and moves is one: a read of the successor object begins each second and counts as ended after 2 s, and a node sends a run only if one that began within 5 s has ended.
A hung location therefore delays payments by 2 s after such an event, and not otherwise. The first read also waits, for at most those 2 s, until the newest manifest has been compared with the chain. Without that,
a cluster that starts from old copies of its disks would order blocks that version 4 did not.

## The previous release

It reads only the shared prefix, and would take the last manifest there for the newest one for ever.

- The first upload after `finish-upgrade` ends that prefix with a manifest of format 4, which it refuses. The uploader writes it and not the command, so an outage of the location delays no upgrade. It is
  a conditional write, so it and a takeover by that release exclude each other. A cluster that loses this race suspends its proposals.
- A restore from a location of version 4 cannot use that manifest: a cluster of that release which starts later would get an error instead of a takeover, and pay. An ordinary takeover is not safe either. That release would restore
  from it, or reclaim the location, without seeing the restored cluster's payments. The takeover is therefore masked: it has format 3 and the new owner, but a missing origin, which fails a restore, and a height that no chunk has, which fails a reclaim.
  `TestRestoreFencesThePreviousReleaseForGood` runs all three on the real binary.

## What failed, and wrong guesses

- The first gate checked a run only when its leader proposed it. In the simulator a paused cluster then went from height 13 to 21 after it was replaced, because the ordering client resends pending runs on
  resumption. The check is now made for every copy.
- Refusing the first proposal inside the client with the error of a timeout was considered. A leader takes timeouts for its own stall, and would hand its shard over. The refusal has an error of its own.
- A successor object for each generation seemed enough to order the writers. But a location that has lost a restore's objects is back at the old owner, and nothing like a reclaim remained to continue it. A cluster may now continue
  the uploads of a generation that it descends from, if it has all their blocks, and creates the successor object first.
- The sealed manifest seemed to be the end of the upload. In seed 36 the location had stored a chunk with damage, and with a long retention the next read-back was 10 minutes away. A seal now makes it due at once.
  `cluster seal` does not wait for it: it shows no progress for up to a minute at the peak (an estimate), and the restore reads the same bytes.
- An independent test found three more. A restore on a seal asked no node, and so succeeded beside a cluster that had been restored from the disks and ran at the same addresses: it now always asks. A mistyped
  `--replaces-generation 1023998` left one generation for all later restores: one beyond four random draws now needs `--generation`. And a sealed cluster reported each shard as stalled, and the evidence of an unconsumed credit as temporarily unavailable.
- A test raised the number of requests after which a restore fails, in one location, and never ended. Each attempt that failed before its first manifest added a successor object, and so more than one request to the next attempt.

## A restore from elsewhere

At first a restore from a copy or from disks alone only warned about the old location, and an independent check got two writable clusters in two ways. A sealed location allowed one more restore without any flag. And disks whose
seal named their successor accepted `--replaces-generation 0` again, since only their own generation was read.

| Option | Verdict |
| --- | --- |
| Require the assertion after a seal too | Rejected. The refusal would suggest the old generation, which is just as false |
| Refuse unless the named location can be written | Rejected. Its loss is the usual reason to restore from elsewhere |
| Write a successor object to every recorded location | Rejected. A writable drill from a copy, on a host that reaches the bucket but not the API, would end the live ledger for good through a location that the command does not name |
| **Read every recorded location, and write to a sealed one** | Chosen. A sealed chain has nothing left to lose. The read also finds a later restore, and final blocks that a stale copy lacks |

The read first compared only the height of an uploaded manifest. It missed a backlog note, and the first manifest of a restored cluster that had uploaded nothing yet, so a stale copy lost known blocks without consent.
That fix had two such holes of its own, which a second reader found: a restore's accepted loss hid a later backlog note, and a failed listing of the notes discarded the manifest that had been read. The two heights are now computed apart, and a failed listing is a warning of its own.
A third reader found two more of the kind. An unreadable successor object discarded the manifest too. And the blocks that `pollard backup` had added for a restored cluster counted as an accepted loss, because that command names no uploader: the generation of the last block now decides.

That write precedes the one to the source, so of concurrent restores from a sealed location and from its copies only one wins. The location then names a generation that has no manifest there. That generation can take it with
`set-history`, and a later one needs another location. In the test of this, `backup` ran before the nodes' first manifest, and said that generation 0 had "taken the location over". It now waits for that manifest.

## Continuing an earlier generation's location

A location was rolled back to its sealed generation under a restored cluster, and `set-history` was run. In 3 of 6 runs on real processes, the upload resumed but nothing was read back again. A poll reads only the next manifest of the prefix
that it knows, so a standby that had polled before the uploader's first manifest stayed in the earlier generation's prefix. It could neither verify nor take the upload over. The first guess, a snapshot that had survived the rollback, was wrong.
A node, and `backup`, now list the location for as long as its newest manifest is in an earlier generation's prefix.

## Operations that are pending at the seal

They first stayed pending for ever, against P4, because a drop seemed to need a new epoch on every shard. It does not: a sealed chain's last block numbers are final, so the router reports every pending receipt above them as dropped,
in open calls and in lookups with an epoch. The leaders are unchanged.

## Tests

`test/simulation/location_seal_test.go` has the protocol. With the check in `applyRun` and the gate both removed, 5 of its tests fail. `TestRestoreAfterASealAmidFaultsHasEveryFinalBlock` seals at a random
time among random faults, and restores twice. `TestWritableRestoreNeedsTheSealOrTheAssertion` has the cases of who may restore. `TestRestoreAfterASealUnderLoadLosesNoFinalPayment` uses real processes.
