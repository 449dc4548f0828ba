// Package forcedrecovery resumes the chain without processes that the operator declares lost, which overrides the rule that a
// recovery of the orderers hears every node. One node coordinates an attempt:
//
//  1. Survey. It asks every orderer and node for its state, and each of them probes the named processes. Nothing changes.
//  2. Fence. Every survivor stores the retirements and enters a new term range. A second round shows that all fences held at once.
//  3. Append. As the leader of that term, the coordinator adds one entry to the longest log, which starts a new generation.
//  4. Adopt. Every orderer takes that entry as its required position, so it precedes whatever a later leader orders.
//
// An attempt that ends early can be repeated. model/forced_recovery.pml checks it.
//
// If the orderers have a leader, an ordinary change of the configuration retires the named processes, and the other steps
// do not run. An attempt is refused if a named process answers, if another one does not or is a replacement, or if a
// survivor or the history location knows of more than the longest log has. The new entry ends every shard's epoch, and the
// next upload creates the old generation's successor object. A lost node gets no more of the chain, and no later recovery
// waits for it.
//
// If a majority of the orderers and a node are lost, they may have continued by themselves. The log then ends before the
// first entry that creates an account or starts an epoch, and that no survivor and no location knows to be committed. Only
// a lost node can have recorded that entry or a later one as final. A survivor that has relayed such a receipt remembers
// its height until it restarts, and so keeps its block.
package forcedrecovery
