# The cluster simulation

## Problem

The promises P1 to P8 must hold under combinations of faults that last milliseconds: a disk that comes back
old while the other holders of an entry are cut off, a deposed leader that still has clients. A test on real
processes reaches few such states in an hour, and cannot replay one. So all protocol code takes its clock, disk
and network as inputs, and `test/simulation` runs it on one seeded scheduler (`internal/platform/simulator`).

## Decisions

**Check afterwards, against a model.** The chain gives every operation a position, so no search for a
linearization is needed. Each call records the greatest height that any node had exposed when it began, which
is stricter than what its own client had seen. At the end a model of plain maps replays the ordered bodies and
every answer is compared with it. The model accepts any applicable rejection reason, so it copies no precedence
from the product. Entries and bodies are read off the network, so the product has no test hooks.

**Negative answers are checked by their consequence.** `REFUSED` and `DROPPED` promise that something never
happens. So every ordered operation needs one submission that was neither, and that began before its height.

**Few kinds of fault in each round** (2, 4, 8 or all), since a cluster under all of them mostly waits. Size
thresholds are drawn per seed, so snapshots, compaction and checkpoint transfers happen within seconds.

**Progress is required during faults too.** Healing first would have hidden bug 1 below. About 40% of the seeds
keep one tolerated fault in place and require every shard that still has a majority and a prover to order a
transfer. For an ordering failover and for prover faults they also require that nothing is dropped.

**Real proofs with few iterations.** One iteration takes 20 ms of simulated time. Proving was 8% of the CPU in a
profile of 12 seeds, and the five orderers share each verification, so a fake proof format was not worth having.

**The admin service runs as a coroutine.** It is blocking code. `iter.Pull` hands control back at each call, so
replica moves use the production procedure instead of a copy of it.

**Pebble stays in.** The orderers' storage has its own goroutines. Three things had to be hidden in a wrapper of
the file system: unsynced log writes, which it flushes in the background; panics after a failed directory sync or
log write (the wrapper stops the simulated process instead); and the deletion of obsolete files. I had guessed that the deletion came after all other
writes of `Open`. It does not: the same seed gave two traces in 1 of 75 seeds, and the race detector named the
goroutine. Afterwards 300 of 300 seeds gave the same trace twice. `MemFS` can tear unsynced data by itself but
iterates over maps to do so, so `Disk.LosePower` does the tearing.

## Bugs found

Seed numbers hold only for the commit at which they were found, so each interleaving that could be scripted is
kept in `scenarios_test.go`.

| # | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | A shard stalls for good; 4 of 600 seeds | Its leader could hear the orderers but not reach them. Heartbeats kept the node "healthy", so no replica replaced it. | A node is healthy only while an orderer hears it. |
| 2 | **Wrong answer:** `REFUSED` with a conflict, for a request that was already final; 1 of 600 | A deposed leader held another, dropped request under the same key. | A conflict with a pending operation waits until the chain has confirmed the epoch. |
| 3 | One shard waits 87 s for a proof while others order blocks; among 5 stalls in 600 | With fewer workers than jobs, the first dispatcher was not fair across nodes. | The dispatcher that replaced it. |
| 4 | A shard with a slow prover refuses its own operations for ever | Blocks of inbound credits were still sealed at the cap on the backlog's age, and kept the backlog old. | Background work stops at that cap too. |
| 5 | **Wrong answer** beyond the fault model: a forked chain and stale reads; 4 of 6 scripted runs | Three orderers came back empty. All five answered, so the longest remaining log became the floor. | That source of a floor is refused when more than two logs are empty. |

One finding is left as it is. Pebble panics if a directory sync or the rotation of its log fails, so an
orderer then stops with a stack trace instead of a one-line message; nothing is lost.

## The long run

`scripts/simulate 10000 1 10` on the product of commit ae52db8 took 15 min 40 s on a shared, overloaded 32-core
machine, and 0.72 s of CPU per seed. 9,969 seeds passed. One failed on an entry that no node had exposed (below),
and Pebble's panic ended three batches of 10. Those 31 seeds pass on the same product with the corrected test.

| Path | Seeds that reached it, of 9,970 |
| --- | --- |
| An operation is reported dropped | 5,717 |
| A torn write at the end of a block log | 5,422 |
| A replica installs a checkpoint | 3,866 |
| A replica is removed from a node | 2,868 |
| An orderer installs a snapshot | 2,710 |
| An orderer discards damaged or superseded data | 1,111 |
| A replica finds its store damaged | 832 |
| Orderers refuse a proof and the blocks are proven again | 571 |
| A checkpoint transfer times out | 22 |
| A transfer is refused because an inbox is full | 1 |

The last is too rare to count as tested here.

## Can the checks fail?

Each bug was planted alone, as a one-line change, and seeds 1 to 100 were run in order.

| Planted bug | First failing seed | Reported as |
| --- | --- | --- |
| A final receipt for a block number of any epoch | 15 | a final operation is not in the chain |
| No fsync of bodies | 3 | a replica never recovers |
| The IDs of every 16th block are forgotten | 1 | a key is used twice |
| A read does not wait for its read index | 1 | an accepted operation is neither found nor dropped |
| A rejection does not wait for ordered credits | 1 | money that a read could show is not spendable |
| A body counts as durable on the leader alone | 7 | an ordered body was never replicated |
| Orderers ignore the recovery floor | 20 | two chain hashes for one height |
| No fsync of the raft log | 3 | no progress |
| Headers of an earlier epoch are ordered | 8 | no progress |
| A temporary refusal of a resent forward is passed on | none | |

The last one is wrong only if the earlier forward runs after the later one was refused. The leader ignores older
forwards and refuses its deferred ones together with new ones, so that needs a very narrow interleaving.

## Failures that were the test's

- "Nothing is dropped" counted blocks that the *next* round's faults dropped. The phase now ends only when its
  blocks are ordered.
- A shard whose only prover took 10 s per block had to order a new transfer within 90 s, behind 33 blocks. P6
  covers the other shards; bug 4's scripted test covers that shard.
- Two chain hashes for one height, of which no node had ever received the first. The checker read entries off the
  network even when the link was blocked, and a recovery through the nodes may replace entries that none has
  exposed. It now allows exactly that, at the start of an era.
- The checker took an answer that says "archived" for an empty statement, and the operator retried for ever when
  the reply to a node's removal was lost and the next call said "not found".

## A review of the rule for eras

The rule that a new era may replace unexposed entries was read against P1 to P8 apart from its author's reasoning. It is
sound. P1 and P2 speak of receipts and readers, every answer comes from a node's view, and a chain query is limited to that
view. Receipts and reads are compared with the final chain, and the model's replay would show a credit of a replaced block
(P3, P7). But the check allowed more than the rule needs:

| It allowed | Now |
| --- | --- |
| Any era to drop unexposed entries, although P8 permits no drop while the disks are intact | Only after an orderer has lost synced data in that run |
| Anything at all in the stream of an earlier era | That stream must match the chain up to the height exposed when the era ended, and itself above |
| An entry that a node had listed above its view to be replaced | A listed entry counts as exposed |

The operator also no longer takes "not found" for a completed removal. Seeds 1 to 1,000 violate none of the stricter checks,
and only one of them has an unexposed entry at the start of an era.

Seeds 235 and 809 of that run stalled for another reason. A replica copied a checkpoint of 103 blocks while 160 more were
ordered, so it lacked more than it had and copied again, each time more slowly. It now replays after a copy. Both seeds then
pass, as do seeds 1,001 to 2,000 at commit 5cfa252, and `scenarios_test.go` has the case.

## One check was narrowed

A batch held a split to account 13, which did not exist yet, and then a hold of the same payer. Both got
`UNKNOWN`. Account 13 was created 2 s later, and the chain had the hold before the split. The likely path: the
node forwarded the batch twice, the first forward refused the split and ran the hold, and the second ran the
split. Preventing that needs a durable record of refusals. A caller learns an account's ID only once it is final,
so only a guessed ID gets there, and no money is affected. The order of a payer's operations is now checked for
those whose accounts existed at submission.

## Not covered

- `Loop.Go` work runs atomically, so data races are left to the race detector on real processes.
- The gateway, the SDK and TLS; Pebble's compactions; a power loss that keeps later unsynced blocks but not
  earlier ones; a bit that flips while its process runs; more than four shards.
- Three or more orderers with *old* disks, which is beyond the fault model and cannot always be detected.

## The run after the last protocol change

Seeds 100,001 to 110,000 all pass at commit 4096e71.

## The run with adoption, history and linked groups

Seeds 200,001 to 210,000 at 7ae1ed3 took 6.5 minutes on 48 cores. Six failed, all on linked groups. The fault checks on real processes had found none of them.

| Seeds | Failure | Cause | Change |
| --- | --- | --- | --- |
| 204002, 202614, 201313 | A member runs although each of its submissions was refused. In 204002 it pays | Another request with its ID was pending, so its last receipt was `conflict`. A failover dropped that block, and the router resent the group whole for the members that were still open | A group with a refused or dropped member is not resent, and its other members end as unknown |
| 200780 | The resend of an ordered group is refused, where its outcome was expected | A leader that had been paused and deposed refused one member for the token's scope, and so the other as linked | The leader confirms its epoch first |
| 208864, 209595 | A group is rejected after its payer's later operation of the same batch | The reply with its permanent refusal was lost, and the cause had gone by the resend: the next leader still had an archived payment, or another call had ended a member's ID | **The behaviour stays**, and docs/guarantees.md states it. The check lets only such an operation run late, and none early |

The SDK had the first bug too. It already kept a refused group from being resent, but made an exception for `conflict`, on the wrong assumption that a conflict means that the
ID has ended for good. A temporary refusal of the conflict was considered instead. It would have left the same hole for any other refusal beside a pending duplicate.

Reading that code showed one more fault: a group's temporary refusal did not hold back the later transfers of a payer whose own member had a permanent cause.

Keeping the order in the last row would need the leader to record refusals, or to look ahead in each resent forward for a payer's operations that have run. The first makes
a refusal cost as much as a transfer. The second cannot tell them from operations that the caller sent in another call. Neither was built.

With these changes, and with relayed appends in half of the seeds, the same 10,000 pass. Relaying changes a seed's schedule, so each of the six was also replayed without it.

The models were unchanged since 861ed30. 31 of the 33 cases of `model/check full` gave their expected result. `three-blocks` and `read-five-orderers`
were stopped after 7 and 8 minutes, without a result.
