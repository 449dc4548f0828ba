// Package dispatcher obtains the proofs of a node's sealed blocks from the shared pool of provers. Package prover describes the protocol.
//
// A queuedBlock waits in a run, which is packed anew until a worker is offered (runs.go, assignment.go). The run then becomes a job,
// with one attempt for each prover that works on it (job.go, attempt.go). Ticks assess the provers and the attempts, and a job whose
// attempts are all overdue, stalled or lagging waits for a worker again. The first verified proof ends it (result.go).
//
// # Choosing a prover
//
// A node tells the two provers that would answer soonest that a block waits, and two more for each answer that brings no
// worker. While workers are spare, the slowest machines therefore idle, and each node measures an idle one with a redundant
// job, at most twice a second. A prover in another region learns of a block only once that has waited for the extra round
// trip (regions.go). If proofs are long and workers too few for a proof of each block, a node spreads its jobs evenly
// over the proof time (pacing.go).
//
// # Failures
//
// A prover reports a job's intermediate values every 25 to 50 ms. A duplicate attempt resumes from the last report, so a
// block is late by the detection time, whatever the proof time. Once two attempts have run together for 50 ms, the one that
// would finish later is cancelled.
//
//   - A job is duplicated after about 150 ms without a report, or at once if the prover's address refuses connections.
//   - It is also duplicated if it does not reach its prover, if it makes no progress, or if the prover is three times
//     slower than the pool's median. Such a prover gets only redundant jobs until it recovers, unless a shard has no other.
//   - A job that will take a quarter longer than on the median prover moves to a free worker that would finish 50 ms
//     sooner, unless blocks wait for workers. A job that has fallen 300 ms behind moves even then, unless
//     shards refuse operations for lack of provers. Nothing moves if all provers are equally slow.
//   - If jobs take long to reach a prover, the node sends fewer at a time, waits longer for them and moves fewer (link.go).
//   - An invalid proof, or a longer proof time, restarts the job. A revoked key moves it.
//   - If a prover refuses a block, a second one checks it. If that refuses too, or none is reachable, the leader resigns,
//     and the next epoch omits that block and all later ones.
//
// # A change of the shard's leader
//
// A new leader subscribes to the jobs of the blocks that it adopts (adoption.go). A prover keeps the last 64 proofs of each
// shard, which is more than a shard can have unordered. A proof also orders a prefix of its blocks. A job that no node has
// asked for in 1.25 s stops once another block waits. In case the prover fails together with the leader, the leader copies
// the intermediate values every 50 ms to the shard's first replica in another zone (copies.go).
package dispatcher
