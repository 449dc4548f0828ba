// Package storage keeps an orderer's raft log and chain in two Pebble databases, so that a compaction of
// the chain never stalls the log. Every method blocks on the disk and is safe for concurrent use. An
// error that wraps ErrCorrupt means damaged data.
//
// The data directory has these entries, and every stored value has a checksum:
//
//	current/IDENTITY    the format version (2; a start raises 1 to 2), the chain ID and the orderer's name
//	current/checkpoint  the shards' tips and inboxes, and the indexes of the last 4,096 terms and leaders
//	current/log         the raft entries after the checkpoint, the last snapshot from a peer, and the incarnation numbers
//	current/chain       every header, proof and configuration that has not expired, indexed by height and by shard
//	damaged             the last data that was found damaged, superseded or diverged
//	repairing           present during a repair, in which a further reset uses damaged-incomplete
//	unreadable          marks damaged as the newest data, moved aside after EIO; deleted before the next entry or vote
//	damaged-chain-N     a damaged chain, whose readable records the peers can still copy; deleted after the repair
//
// The checkpoint is replaced after 1,024 entries or 32 MiB, once the log has grown by twice its size. Chain records are
// synced each second, and before a checkpoint or a snapshot replaces their log entries. The numbers of the damaged chains
// must stay consecutive, so an operator who needs their space deletes the highest first.
package storage
