// Package uploader moves a cluster's history to its location, and decides what may be deleted locally. Every node
// runs the same parts, on one loop:
//
//	monitor   reads the newest manifest, and compares it with the chain
//	watch     reads the successor object, and seals the chain if a restored cluster has replaced this one
//	upload    writes blocks and manifests, on the node that wrote the last one
//	backlog   tells the location of the final blocks that a stalled upload has not delivered
//	round     collects a snapshot of every shard from the replicas, which an exporter on each node serves
//	verifier  reads all of that back on another host, and records it on the chain
//	expiry    raises the cold height, below a verified snapshot and behind the retention
//	removal   deletes the manifests that are far below the verified one
//
// No role is elected. The conditional write of a manifest and the compare-and-swap of the configuration make it safe
// for several nodes to act at once, and a delay by rank makes that rare. Only CheckProposal is on a payment's path.
//
// # Schedule
//
// One node uploads all blocks, every second unless the ledger is idle, so the upload does not scale with the nodes. It
// fetches the blocks of one step while it writes those of the previous one, and sizes the steps to take at most a second. The
// next node takes over after 1.7 s without a manifest. A snapshot follows after about as many transfers as there are
// accounts, sooner for a short retention, and at least daily. A large one is written by four shards at a time, which pause while
// the upload of blocks lags. A read-back follows each snapshot, and at least every 10
// minutes. Expiry proceeds in steps of an eighth of the retention, or 10 minutes. Before each step, the location must
// return the snapshot and everything that expires, with the right hashes.
//
// # Faults of the location
//
//   - While it is down, slow or full, or returns damaged data, the upload lags and nothing expires.
//   - If the read-back finds an object that was stored with damage, everything after the last good read-back is uploaded
//     again.
//   - A node that must continue from a damaged chain state or manifest replays the chunks after the newest intact snapshot.
//     It passes up to 64 damaged newest manifests, and finds the chunks that only they list.
//   - If the location has lost a manifest that was read back, nothing expires until the operator runs set-history again.
//     That needs a snapshot which covers all expired history.
//   - If an object is lost or changed after its read-back, expiry stops before the heights that need it, until a repair.
//   - While a directory is not mounted, its mount point gets no chunk or manifest.
//   - If each host has a local directory of the same path, no read-back succeeds, and so nothing expires.
//   - If the location has final blocks that the chain lacks, or a later generation, the node proposes no blocks.
package uploader
