// Package forcedrecovery resumes the chain without processes that the operator declares lost, which overrides the rule that a
// recovery of the orderers hears every node. One node coordinates an attempt:
//
//  1. Survey. It asks every orderer and node for its state, and each of them probes the named processes. The nodes list their blocks.
//  2. Decide. A pure function of those replies, the history location's state and the operator's consent returns a plan or a refusal.
//     Nothing has changed so far. A source that is silent or has failed never counts as having nothing, or as having a block.
//  3. Fence. Every survivor stores the retirements and enters a new term range. A second round shows that all fences held at once.
//  4. Append. As the leader of that term, the coordinator adds one entry to the longest log, which starts a new generation.
//  5. Adopt. Every orderer takes that entry as its required position, so it precedes whatever a later leader orders.
//
// An attempt that ends early can be repeated. model/forced_recovery.pml checks it.
//
// If the orderers have a leader, an ordinary change of the configuration retires the named processes, and the last three steps
// do not run. An attempt is refused if a named process answers, if another one does not or is a replacement, if the history
// location cannot be read, if a survivor or the location knows of more than the longest log has, or if neither is known to have
// a block of that log. The new entry ends every shard's epoch, and the next upload creates the old generation's successor
// object. A lost node gets no more of the chain, and no later recovery waits for it.
//
// If a majority of the orderers and a node are lost, they may have continued by themselves, and replaced the entries that no
// survivor knows to be committed. The log then ends before the first such entry that creates an account or starts an epoch. The
// operator must accept the loss of the later ones, and also a final height among the kept ones whose chain hash is unknown. The
// new generation records the last height that is known to be the same on both sides.
package forcedrecovery
