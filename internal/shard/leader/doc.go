// Package leader is the tentative state of one epoch of a shard: it admits and executes operations, seals them into
// blocks, and follows each block through replication, proving and ordering.
//
// It is a state machine without I/O, goroutines or clocks. Its owner updates Conditions, calls one method, and carries
// out the effects that TakeReady returns; their results come back through the Handle methods. No call does more than a
// bounded amount of work. The rest is resumed by Continue, between the owner's other tasks.
//
// A Leader is discarded whole when its epoch ends, and is never rebuilt within an epoch. So an epoch and a block number
// identify one block for ever, which lets any node learn the fate of a pending receipt from the chain alone.
//
// # Execution
//
// The leader works in slices of about a millisecond, and tokens take turns. A new time-ordered ID needs no disk read. Any
// other operation waits for one, and only the later operations of the same token and payer wait behind it. A rejection that
// a credit could avoid must also hold in the ordered state, and until it does, the payer's debits wait (ordering_wait.go).
//
// A block is sealed every BlockInterval, and its Merkle root, witness and outbox are computed while the next one executes
// (sealer.go). It is replicated and proven concurrently, and proposed once it has a proof and a majority of copies
// (submitter.go).
//
// # Admission
//
// The leader refuses new operations at these limits, which are the label "cause" of pollard_shard_refusals_total. Here n is
// 2 * proof time / BlockInterval + 1, the number of blocks that may be waiting for their proofs.
//
//	backlog_age            the oldest unordered block has waited 2 * proof time + 3 s
//	backlog_blocks         n + 24 blocks are unordered
//	caller_share           one token has (n + 4) * 8,192 operations in them
//	backlog_weight         all operations and credits fill 9/8 of that; a far heavier token's do not count against a light one
//	payee_inbox            the payee's shard has (n + 8) * 8,192 unconsumed credits
//	prover_wait            the next proof is full, and a prover is over 1.2 s plus one proof time away; light tokens are exempt
//	queued_operations      32,768 operations of one token, plus twice the backlog, wait for the shard's loop
//	held_operations        32,768 operations of one token wait for disk reads or credits
//	ordering_queue         32,768 operations of one token, or half as many of one payer, wait for their payers' debits
//	unanswered_operations  131,072 operations of one token wait at one router for a leader
//	wait_timeout           an operation has waited 3 s for a disk read or credits, or until its deadline for its payer's debits
//	suspended              the shard has lost blocks, and is not yet reopened
//	disk_low               most replicas' disks are nearly full
//	chain_down             the leader has not reached the orderers for 3 s
//
// Those are the minimums. They grow with the measured proof time, with the rate at which the shard gets blocks ordered, and
// with the spare provers, so that neither a step in load nor a failover is refused. The limits on age and blocks also grow
// on slow machines, but a shard never has over 49 unordered blocks. See limits.go and backlog.go. The other causes in
// admission.go concern one operation, such as an invalid one.
package leader
