// Package restore creates a new cluster that continues the chain of a backup and of surviving data directories.
//
// A restore starts from the newest verified snapshot, re-executes the later blocks, and checks the chain hashes, the
// delivery of credits and each shard's state root. It replays from the genesis if there is no snapshot, or if the new
// cluster is writable and does not continue the location. It keeps the chain ID, heights, balances, holds, credits in
// flight, outcomes and proof settings. The cluster ID, the authority, all keys and all tokens are new. A block that
// survives without its proof is restored, and the chain records that range for the audit.
//
// # Generations
//
// Nothing from a lost history may get a new meaning, so new account IDs start at generation * shard count * 2^31, and new
// epochs at generation * 10^9. The new generation is above every one that a source knows. It is drawn from the next 32nd of
// those that remain below 4,096,000 / shard count, which keeps account IDs below 2^53 and lasts for at least 150 restores.
//
// # Fencing
//
// A writable restore needs the old chain's seal or the operator's assertion (permission.go). It also refuses in these
// cases:
//
//   - A source knows a later generation.
//   - The old cluster uploads a block within 2 s.
//   - A node answers at a recorded API address within 5 s, unsealed and with an ordering majority.
//   - Before cluster version 5, a node answers a probe in the location within 6 s.
//   - The sources are a copy or disks, and the old cluster's own location, which it tries for 10 s, knows a later
//     generation. Unless the operator waives that check, it also refuses if the location is empty or unreadable, or sealed
//     and unwritable.
//
// # Loss
//
// After the replay, a writable restore gathers what the sources, the old nodes and the old locations know (evidence.go), in
// which a failed read is never a height of 0. A pure function then refuses, or returns the loss to report (decision.go).
//
// Only then, and once the new data is durable, it creates the old generation's successor object (succession.go). Only one restore can do
// that. A restore that fails earlier stops nothing, and one that fails in this step prints the generation with which to
// repeat it.
package restore
