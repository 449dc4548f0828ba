// Package store holds the final state of one shard replica. The append-only block log is the source of
// truth. The indexes and the state snapshot derive from it and never run ahead of it:
//
//	cold number <= snapshot number <= indexed number <= newest durable commit <= tip
//
// The blocks up to the cold number, and their index entries, are read from the history location (cold.go), or are
// missing (state_only.go).
//
// Methods that change the store, HasBody and ListSavedBodies must be called on its loop and never wait for
// the disk. The other methods are safe from any goroutine.
//
// # Files
//
//	MANIFEST          a CRC-32C line, then JSON: the format version, chain, shard, all files below and the cold objects
//	00000001.log      the block log, in segments of 32 MiB; each start begins a new one (log_record.go)
//	state-N.snapshot  all accounts and open holds after block N, checked against that block's state root
//	ids-A-B.run       a table of the ID index for the blocks A to B (records.go)
//	history-A-B.run   a table of the history index: earlier account values, payments, search terms and block positions
//	copies-A-B.run    written by an archive in cluster version 4; never read, and deleted with its blocks
//
// The manifest is replaced atomically, and Open deletes the files of these kinds that it does not list. Its format version
// is 3, and versions 1 and 2 are read. Another version, chain or shard is refused before any file changes. Integers are
// little-endian. The checksums in logs and tables are seeded with the chain, shard, file and offset, so misplaced data
// fails verification too.
//
// A body is synced before the replica acknowledges it, and concurrent bodies share an fsync. A commit record is synced with
// the next body or after an idle second, since the orderers or the location can supply it again. A log that has lost its
// tail looks like an old disk, and the replica catches up from its peers. A start loads the snapshot, or the genesis if
// there is none, and replays the later blocks: on average half as many transfers as the shard has accounts, or up to about
// 500,000 on a small shard.
//
// A snapshot has the shard's summary, the fixed records of its accounts (16 bytes) and holds (64 bytes), and then their
// long records. Each section has a checksum. It has format 2 if it has a long record, and otherwise format 1. An upgrade
// rewrites nothing: an account keeps its extension of 48 bytes from cluster version 4 until a block writes it.
//
// # The duplicate check
//
// The fingerprint of a UUIDv7 starts with its time, so a new ID lies outside the key range of every old table, and its
// check reads none of them. Any other ID costs one block of a Bloom filter in each table. Its entry therefore never leaves
// the local disk, and neither does that of an ID dated in the future until that date is cold. The time in a fingerprint
// wraps in September 2039.
//
// # Cold blocks
//
// Once the chain's cold height has passed a block, the store deletes its segment and tables (deletion.go), and reads it
// from the location through a cache of 128 MiB for each node. Open needs only local files. The location has these objects
// in shards/NNNN/:
//
//	snapshot-N-...       JSON: the objects of the state after block N, and the spans of both indexes
//	state-N-...          up to 16 MiB of that state
//	INDEX-A-B-span-...   JSON: the chunks of a span's table, with their first keys and XXH64, and its child spans
//	INDEX-A-B-table-...  about 4 MiB of a table's pages, in chunks of 64 KiB
//
// # Damage and repair
//
// Every read verifies a checksum. A scrub also reads all files with direct I/O, at 16 MiB/s divided by the shard count, and
// pauses for 30 to 90 minutes between passes. A lack of file descriptors or kernel memory is not damage, and an I/O error
// may pass, so the owner then opens the store again every 2 s. A damaged store keeps its files until it is replaced.
//
// A replacement is written to shard-NNNN.staging, verified, given the old log's intact bodies above its tip
// (kept_bodies.go), renamed to shard-NNNN.complete, and then takes the store's place. A restart completes or discards it.
// A state-only store gets its history in shard-NNNN.history, which needs disk
// space for the newer blocks twice, and memory for a second state. Package replica decides whether the files come from a
// peer, from the intact blocks of all replicas, or from the location. Starting from the location's snapshot expires the
// history of all shards up to that snapshot.
//
// # Background work
//
// A process has one slot for each eight cores, and at least one, for each of: flushes; small merges, deletions and
// snapshots; large merges; and uploads of snapshots. A merge or an upload uses a quarter of its core, unless the next merge
// is already waiting. A merge needs as much space again as its inputs, at most about 1 GB or 8 GB with random IDs, and
// waits unless the reserve stays free (reserve.go).
package store
