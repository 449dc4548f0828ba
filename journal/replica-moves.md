# Moving replicas under load

## Problem

A body is durable on a majority of the replicas that its leader knew when it sealed the block. If a configuration change
replaces one of them and that node deletes its copy, a block that is ordered a moment later may exist on one disk. A move must
also survive the interruption of whoever drives it, and work when the old node is dead.

## Options

1. **A controller inside the cluster.** It needs its own election, and moves data without an operator asking. Not built.
2. **The command holds the plan.** An interruption leaves learners whose purpose nobody knows. Not built.
3. **A stateless step that recomputes the target from the replicas alone.** This was the first design, and it fails on paper: the
   planner breaks ties by replica order, a move must change that order to take leadership off the outgoing node, and so the target
   shifts under moves in progress. A learner that is arriving also looks like one that is leaving.
4. **A stateless step, with the move recorded on the chain** (chosen). `Placement.outgoing` names the node that leaves; whether it is
   a replica or a learner gives the phase. The planner treats moves in progress as complete.

## When the old copy may go

The step asks, in this order: the leader, whether its oldest unordered block was sealed under the current configuration; the chain,
for the shard's tip; the replicas, whether they have applied that tip. It compares with the current version and not with that of the swap,
which is stricter and needs no further state. It terminates because a step that waits changes nothing.

Requiring *every* replica deadlocks a shard of five with two dead nodes: each move waits for the other dead one. A draining
minority is exempt.

## Evidence

`TestMovesKeepAMajorityOfCopiesAndConverge` runs the service against a model in which leaders learn of changes late, each block is
saved on a bare majority, and hosts apply late. After each change it counts the copies of every block. Of its 15 cases, 15 fail without
the question to the leader, and 5 without the question to the replicas.

On real processes (64 shards, 4 million accounts, 60,000 transfers/s offered, one run on a machine at load 70), removing one of four
nodes moved 48 replicas in 16.4 s, with 0 dropped transfers and 0 wrong answers. 5% were refused and one shard accepted nothing for 3.1 s.
There was no control run, so the move's share of that is unknown. A handover waits for the shard's proof backlog, so it is slowest when
provers are short.
