// Package replica is one replica of one shard. It follows the chain into its store, repairs itself from its peers,
// answers reads, and does the I/O of the election and, while the chain grants it the shard's epoch, of the leader.
//
// Shards run no consensus of their own. The chain decides who leads and which blocks are final, so timing and failure
// detection affect only liveness.
//
// Every function runs on Options.Loop unless it says otherwise, and none of them waits for the disk.
//
// # Repair
//
// A replica that is behind takes headers from the orderers, and bodies from its peers or, once they have expired, from the
// history location. One that is empty, damaged or far behind copies a peer's store, without its cold blocks (repairer.go).
// Copies are paced so that they delay other traffic by about 10 ms. If no peer can supply one for 3 s, or for 30 s after an
// I/O error, the replica is rebuilt from the intact bodies of all replicas and the location (rebuilder.go). It starts from
// the location's snapshot if that is over 2,048 blocks, or any lost history, ahead of every copy.
//
// From cluster version 5, an empty replica copies only a snapshot if its source has more history than state, and at least
// 128 MiB. It counts in the majority while it copies the history (history_copier.go), and leads only if no complete replica
// can.
//
// # The standby
//
// On a shard with at least 131,072 accounts, the first candidate keeps the Merkle tree that a leader needs (standby.go).
// That costs 32 bytes for each account and a second execution of each block, so it is given up while the shard commits over
// 1/128 of its account count each second. None starts while the followers are no majority.
package replica
