// Package election decides which replica of a shard should lead. It is a pure state machine: Input goes in and a
// Decision comes out. The chain grants epochs by compare-and-swap, so nothing here affects safety.
//
// There is one way to a new leader. Each replica votes by naming the newest epoch whose leader it sees working. Once a
// majority names none, the best candidate claims the next epoch and adopts the longest list of unordered blocks that a
// voter holds. One replica's bad link therefore deposes nobody. A planned handover is a leader that names a successor
// and resigns, which is such a vote (handover.go).
//
// # When the replicas vote
//
// They vote at once if the leader's address refuses connections. They vote after 125 ms to 1 s if it is silent, once
// package peers no longer takes that for a stall, and after 1 s if its shard's loop is stuck. After a restart of all
// replicas, the others leave the claim to a more preferred one that still opens its store, for up to 3 s.
//
// # When a leader hands over
//
//   - It is stopping or draining, its disk is nearly full, or its node is starved of CPU time (see peers.Condition).
//   - For about a second, its links, disk or orderers are far slower than another replica's, or it reaches no prover.
//   - Its heartbeats pass but its large messages do not, so that a block lacks a majority of copies or a proposal gets no
//     result.
//   - A more preferred replica has been healthy for 5 s.
//
// It waits until the successor has its Merkle tree, seals its open block and resigns, so nothing is dropped.
//
// # Blocks that are not adopted
//
// A new leader that cannot fetch an adopted block resigns, and after its second attempt the next claim leaves that block
// out. So does the claim after provers have refused a block. A replica whose blocks are refused twice in a row claims the
// shard only every 3 minutes, or after a restart.
package election
