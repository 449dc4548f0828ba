// Package recovery protects raft from an orderer's disk that has lost votes or entries, or holds a wrong state.
//
// An old disk image looks healthy, so after every start an orderer ignores raft until it has found its required position: a
// log position at or after everything that it may have helped to make final. It then votes only in later terms and only for
// logs that reach that position, and campaigns only once its own log does. model/recovery.pml checks the protocol.
//
// # Sources of the required position
//
// The same processes must reply in two consecutive rounds (search.go). The position comes from one of these groups:
//
//   - All five orderers, at most two of them empty: the longest log, or a node's newer position. Without a leader, they
//     wait up to 2 s for every node.
//   - Three other recovered orderers, including the leader: the leader's last entry.
//   - Three such orderers without a leader: the longest log or required position. They move to a later term.
//   - Two other orderers and every node, if each node has reached a leader since it started: the newest position of a node.
//   - Three other orderers and every node, if none of the four orderers is empty: the newest position of a node or a log.
//
// In the last two cases, all move to a new range of 10^12 terms. The unreachable orderers may hold commits that no node has
// exposed. When they return, they find those superseded, and recover as empty ones. No client has seen such an entry.
//
// A restart also voids the campaigns in progress: a vote request must repeat a nonce, which the voter changes whenever it
// learns of a restart.
//
// # Changes of the nodes
//
// A recovery through the nodes waits only for the nodes that it knows. So a node with an empty disk gets the chain only
// once another node has recorded the last addition of a node, or all orderers have applied it. If only an orderer has
// reported the configuration that a recovery uses, the required position includes that orderer's log. A removed node stores
// only a position that every recovery keeps: its removal, or a position of a later term that all five orderers have
// applied.
//
// # Copies and more failed disks
//
// The protocol tolerates two old, empty or damaged disks, on orderers or nodes, until those have caught up. A copy of an
// orderer's disk counts as one. Each start takes a higher incarnation number, which its repliers store, and no majority
// then counts a lower one (announcement.go). A copy that includes the process's memory has the same number, and is not
// covered.
//
// With more failed disks, the orderers elect no leader while a reachable node has exposed more than their logs hold. If
// that node returns only after an election, they halt. They compare its log position, height, chain hash, configuration
// version and the incarnation of the leader that wrote the entry, which shows a loss even if the term was used again. A
// node that receives another chain exits.
//
// # Diverged states
//
// Orderers compare their chain hash and configuration version at equal log positions (verifier.go). One serves nodes only
// while its state equals that of a majority and none differs, or equals that of all but one. One that differs from all
// others recovers as an empty one. In any other split, all keep their data until the operator chooses.
package recovery
