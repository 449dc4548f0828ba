// Package location is the format of a backup or history location, with its readers and its writer.
//
// A location holds immutable objects that are named by their SHA-256 hash, and for each generation a sequence of numbered
// manifests. A manifest describes the whole location at one height, and is created only if its number is free. That
// conditional write orders the writers of one generation, and that of a Successor orders the generations. A writer that
// loses leaves only objects that no manifest lists.
//
// # Objects
//
//	generations/G/manifests/M/T/U  a SHA-256 line, then JSON; M, T and U are the millions, thousands and units of its number
//	generations/G/successor        a SHA-256 line, then JSON: the generation that has replaced G, and that restore's random ID
//	blocks/...                     a chunk of consecutive blocks with their proofs, after a table of offsets and checksums
//	pages/...                      a list of 32 chunks, or of 32 pages
//	chain/...                      the orderers' state at one height, with the credits in flight
//	snapshots/..., shards/...      a snapshot, and each shard's state and index tables, which package store describes
//	backlog/G/HEIGHT               says that the chain reached HEIGHT while the upload lagged by 5 s or more
//	moves/G-VERSION-...            JSON: the location to which the cluster has moved from this one
//	genesis/...                    the genesis, and any imported balances and references
//	seeds/CLUSTER_ID/...           what a new cluster's processes need for their first data: see Seed
//	manifests/numbered/...         the manifests before cluster version 5, whose last one makes earlier releases refuse the location
//	probes/NUMBER                  the marks with which a restore looks for a running cluster before cluster version 5
//
// The last manifest of the last generation describes the location: its height, newest chunks and pages, lost ranges,
// discarded blocks, snapshot, owner with its API addresses, seal and restores. Only old manifests are ever deleted, all but
// about 100,000, and other files are ignored. A failed read never counts as a loss.
//
// If a node without the table of imported references wrote the genesis, any node that has the table adds it, and so does
// the next `pollard backup` that reaches one (references.go).
//
// # Repair
//
// Only the chunks and the genesis are irreplaceable. A repair reads the whole location, and checks the hash chain. It takes
// a damaged chunk's blocks from any other chunk or from the nodes, and otherwise records their heights as lost, which needs
// cluster version 5. Pages and chain states follow from the chunks. A shard's state and index tables are re-executed from
// the last intact state. If a lost range prevents that, the replicas upload what they still hold, and the older part of
// that index is lost too. The original bodies of discarded blocks are ignored. One new manifest lists the result, so an
// interrupted repair can be repeated.
package location
