# A stale leader reported an ended ID as accepted

**Found by** the outside check of release 5, and again by two independent tests. The manual and the checker had then been changed to allow it.

**Symptom.** A shard's leader was cut off. Another node reported one ID as final and another as cancelled. For 3 s the old leader then answered both with `STATUS_ACCEPTED`.

**Cause.** A leader answers from its own state, and a successor takes over after 125 ms. A second cause needs no failover: a leader that has not yet heard that its block is ordered
answers a resend from that block. With 30 to 70 ms between regions and no fault, the simulation's new rule found an ended ID reported as pending in 3 of 60 seeds of one scenario.

**Fix.** The router withholds a pending receipt until it is confirmed (`shard/router/confirmation.go`).

- Each reply of the leader says from which block on it has proposed nothing. Beside the forward, the router asks the other replicas for the newest epoch that they know of.
  A replica counts the epoch of a leader for which it has saved a body, even if its view lacks that. A later epoch orders nothing without such a majority.
- A block that is proposed or adopted can only be decided by the orderers. They also stand in after 200 ms without the replicas, and in cluster version 5, which has no probes.
- A withheld receipt that is dropped is resent, and is unknown at the deadline.
- `WAIT_FINAL` shows a pending receipt only at its deadline. It sends its first probe after half of its timeout.

| Rejected | Why |
| --- | --- |
| Only the orderers | Exact and shorter, but nothing is accepted while they elect, and every accepted receipt waits for their majority |
| Only the replicas, asked by the leader | It adds a round trip after the forward, and misses the second cause |
| Stop answering after the election timeout | The timeout is from 125 ms to 1 s and is the other side's. Clocks would decide |
| The heartbeats' echoes | No new message, but up to two intervals of 25 ms for each receipt |

**Limit.** The replicas are those of the router's placement, and one with a newer configuration does not count. A router and a majority of that placement could all miss both an election and a later move of the shard.
The old leader then still confirms, until it refuses new operations after 3 s without the orderers.

**Cost.** A call that shows pending receipts waits for the slower of the forward and the probe. Each router has one probe in flight for each shard. No final receipt waits for one.
An operation is no longer accepted while both the replicas' majority and the orderers are out of reach.

The first version probed for every forward of a stream, and I had guessed that one probe in flight would be cheap. It was not, so a busy stream now probes once in each tick of 25 ms.
`pollard bench` on streams: 10,000 transfers/s for 10 s, 4 shards, proofs of 0.2 s, and the whole cluster on 4 cores of a busy machine. Each version ran three times, alternating with a build without confirmations.

| Version | CPU time of the nodes | That of the build without | Accepted p50 | Final p99 |
| --- | --- | --- | --- | --- |
| A probe for each forward | 12.0 to 12.4 s | 8.7 to 9.4 s | Not recorded | Not recorded |
| **One for each tick** | 8.1 to 9.0 s | 8.9 to 9.1 s | 18 ms, against 2 ms | 1.16 to 1.43 s, against 1.31 to 1.65 s |

`WAIT_ACCEPTED` and a quiet stream still probe at once. Their cost under load was not measured.

**Later: a probe every 8 ms, to one follower.** The first call of each interval takes the probe along, so it needs no timer, and all routers use the same intervals. It goes only to the followers that were the fastest
at the last tick, which on three nodes is mostly the router's own. A tick with withheld receipts still asks all, so a silent follower costs one tick. What counts as confirmed has not changed.
Three nodes on 10 cores of a busy machine, with provers that slept and windows of 5 s. Each cell has the accepted p50 and the nodes' cores in each run.

| Probes | 20,000/s on 8 shards | 60,000/s on 64 shards |
| --- | --- | --- |
| In each tick, to all | 15 ms; 1.68, 1.76, 1.82, 1.53, 1.69 | 17 to 19 ms; 3.53, 3.39, 3.36, 3.46, 3.60 |
| Every 8 ms, to all | 4.9 ms; 2.12, 2.08 | 6.1 to 6.3 ms; 4.13, 3.86 |
| Every 4 ms, to all | 3.0 to 3.2 ms; 2.21, 2.13 | 3.8 to 4.1 ms; 4.47, 4.28 |
| **Every 8 ms, to the fastest** | 4.9 ms; 1.86, 1.75, 1.84 | 6.0 to 7.3 ms; 3.50, 3.99, 3.93 |

That is about 0.1 cores on each node while streams ask for pending receipts, whatever their rate. The last 3 ms would need one probe for all shards of a node, answered outside the shards' loops. We did not build that,
since each replica would have to publish its epoch to another thread before it acknowledges a body.

**A scenario that needed the bug.** `OfferDroppedBlocks` had an isolated leader accept its marker. That leader now keeps the orderers until it has, and still reaches no replica or prover.

**A test that this uncovered.** `TestCopyBetweenRegionsTakesLargerChunks` failed once the probes had changed the schedule. It failed for 14 of 60 seeds before this change, and for 16 after it.
In about half, the restarted node had not yet measured the round trip when its download began, and never looked again: that is fixed. In the others the store ended before the scale had reached 8.
With a history four times as long and the same assertion, none of the 60 fails. Seed 35 then still shows the first cause without its fix.

**Tests.** `TestStaleLeaderDoesNotReportAnEndedIDAsPending`, `TestNewTransferIsAcceptedWithoutAnOrderingMajority`, the router's `confirmation_test.go`, and a rule for every receipt in the simulation.
The history checker has that rule too, and finds the planted bug `UnconfirmedPendingReceipt` in the scenario `AskStaleLeaders`.
