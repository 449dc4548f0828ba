// Package version names this release and the cluster versions that it can run.
//
// A cluster version is one number for every stored format and peer message. The chain records the active one. A
// release writes and sends only what the active version allows, so processes of adjacent releases run together, and
// each can return to the earlier release until the next version is activated. CONTRIBUTING.md has the rules.
//
// # What cluster version 6 changes
//
//   - Blocks have block.Format6. A diversion and the return of an escrow have the labels of their payment, and a debit
//     marks the limits against which it does not count. A substitute pays a kept refund from its escrow, marks a debit
//     whose payer is lost, and counts a hold's later captures once.
//   - Replicas answer probes of their epoch and queries for open escrows. A leader's reply names its first unproposed
//     block, and a body names its leader's epoch.
//   - Nodes refuse the closure of an account with an open escrow, and the feed shows a member whose escrow has timed out
//     as it was submitted.
//   - The configuration has the ended UTC offsets, and a token has the rate limits of its creators. A token without
//     payers needs all_payers.
//   - A forced recovery records how many heights of the old generation it could not confirm.
//   - The genesis of a new import has the hash of its table of references. For an earlier import, the activation records
//     that hash in the configuration.
//   - A former history location gets a record of the move.
//
// # What cluster version 5 changes
//
//   - Blocks have block.Format5, with tagged fields, assets, limit profiles, diversions, escrows, adjustable holds and the
//     height of a rejection's cause. An unknown payee and an excess repayment are rejections instead of refusals.
//   - States and snapshots may have long records. Large history tables have a bitmap, and the index has no copies of
//     references.
//   - A new replica copies the state first. Manifests can mark blocks as missing and identify file sets, and a placement
//     can keep former hosts.
//   - The configuration has enrollment IDs and the retired ones, which the activation records and orderers send to provers.
//     A registration needs an ID, and the bounds on certificates' start of validity are frozen.
//   - The configuration can have a seal, dead nodes, lost processes, lost blocks, suspended shards and lost ranges of
//     history. One change can replace the replicas of a shard without a majority, and a forced recovery can start a
//     generation.
//   - A location has manifests under each generation's prefix, successor objects, notes of a backlog and substitutes of
//     lost blocks. Old manifests are deleted, and a shard's snapshot has the entry of its block.
//   - Each data directory has a copy of the genesis, and the feed cursor of a restored cluster names its generation.
//   - Several calls share a forward and its reply. Replicas answer queries for totals, and report a final hold whose ending
//     they cannot know.
//   - The ordering leader moves to the most central region, and a replica's status says whether its node is catching up.
package version
