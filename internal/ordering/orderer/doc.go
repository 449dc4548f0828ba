// Package orderer is one member of the ordering group. It replicates commands with raft, applies them
// with package chain, stores the chain and streams it to the nodes.
//
// # Proposals, streams and reads
//
// A node sends a command to the leader, or through any orderer that reaches it, and resends its pending commands in order
// after a change of leader. The leader appends them in batches at least 8 ms apart, except that an epoch claim does not
// wait. Each orderer verifies the proofs while it writes the entries. Every node gets every header, but credits only for
// its own shards. It streams from an orderer of its zone, so an election moves no stream. From 8 MB/s of log, the leader
// serves no stream, and followers relay its entries (relay.go).
//
// For a linearizable read, a node asks all orderers for their term. Once the leader and a majority agree on it, the node
// waits until it has exposed the leader's commit index. After 75 ms without that agreement, one orderer confirms the index
// through raft.
//
// # Leadership
//
// Timeouts count ticks of 25 ms, so a paused process expires none of its own. A peer is silent after twice the longest
// recent gap between its messages, within 125 to 400 ms, which does not depend on distance.
//
// Heartbeats carry each orderer's write latency and the time that it would need to commit as the leader. It is slow if that
// exceeds twice another's plus 50 ms. All orderers derive the same order of succession: those that are not slow, then the
// leader zone, then the most central region, and then the position in the configuration (succession.go). They campaign in
// that order (election.go).
//
// A leader hands over on SIGTERM, after about a second of being slow, after 3 s of stalls that another orderer does not have
// (stall_history.go), and to a stable orderer in a preferred zone. An orderer is stable after 2 s without a fault, and each
// fault doubles that time, up to 128 s, so a flapping link moves nothing.
//
// A leader steps down if it hears no majority for 0.5 to 1 s, or if its heartbeats pass but it commits nothing for
// 3 s (replication_stall.go). If restarted orderers require its uncommitted entries, it also withdraws from their recovery
// for a while (withdrawal.go).
//
// # Catching up
//
// Memory holds 2,048 entries or 256 MiB beyond the checkpoint for lagging orderers, and as much for nodes. A peer that is
// further behind downloads a snapshot. An orderer then votes at once, and copies the skipped chain records in the
// background (backfill.go).
//
// # Damage
//
// While all orderers are healthy, each scrubs its chain at up to 5,000 records a second. It reacts to faults without a
// restart:
//
//   - A missing chain record is copied from the peers, and no node's query is answered meanwhile.
//   - A chain with other damage, or whose reads fail with EIO for 3 to 6 s, is moved aside and copied again. The log stays.
//   - A damaged log or checkpoint moves all data aside, and the orderer recovers as an empty one. If it is still empty when
//     data that failed with EIO becomes readable, it moves that back.
//   - A read that fails for a shorter time, or for lack of descriptors or memory, refuses only its query.
//
// It exits after a failed write, and if the replay of its log contradicts its stored chain (replay_check.go). It halts
// before a committed entry that only a later release can read, and when a node has exposed an entry that the log has lost
// (lost_entries.go).
//
// # Tests
//
//	go test ./internal/ordering/orderer -run Scenarios    # the faults in testdata/, on simulated time
//	go test ./internal/ordering/orderer -seed-count 1000  # random faults
//	go test ./internal/ordering/orderer -run NONE -bench Ordering -benchtime 44x
//	CGO_ENABLED=0 go test ./internal/ordering/orderer -run NONE -bench Memory -benchtime 7x
package orderer
