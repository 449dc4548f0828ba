# A shard core that cannot block

## Problem

One loop per shard executed, read the disk, sent heartbeats, routed and timed out. Its state was two types with 140 methods on
shared fields. Any slow task looked like a dead leader, and the resent request then blocked the next leader too. 400,000 holds
with one expiry refused 70% of payments for 10 s, and 64 callers who resent one batch raised the others' p99 from 0.9 to 9.3 s.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where does the duplicate check run? | Every batch through a stage off the loop; or only the keys that memory cannot rule out | The second. A new time-ordered ID lies outside the key range of every table, so the default traffic makes no extra hop |
| How does a read stay valid while blocks commit? | Keep committed blocks in the leader until older reads end; or ask the index again | Ask again, in memory, for records above the read's block. It is the same call as the first check, and only a hit repeats the read |
| And a refund's totals? | Repeat the read after any commit; or add what was committed since | Add. A shard that commits 50 blocks a second would never finish a slow read |
| Who waits for a read? | The caller's whole queue; its batch; its payer | The same token's later operations of that payer, as a linked list. One token is usually the whole backend, and batches chain through any busy payer |
| Where does a backlog of forwards wait? | In the loop's queue; in a fair queue | A fair queue. The leader runs forwards at once until it has done 1,024 operations, and gets more budget only from a task at the end of the loop's queue. Under load all waiting forwards are therefore queued, by token, before the next one runs |
| Mass expiry | Fill blocks up to a share of the backlog; or a fixed number per tick | 1,024 per tick and per block. The refusals came from the proofs of the extra blocks, not from the loop |
| Routers | On the shard's loop; a loop each; a few shared loops | One loop per four cores, so that one wakeup serves a request's 45 shards. A local replica gets the same messages as a remote one, which removed a second path through routers and replicas |
| The pending refunds' index | Always maintained; built at the first refund | Built at the first refund, one block per slice. Plain traffic pays nothing |

The leader and the election return their effects as values. Their tests need no scheduler: each limit has a case in
`admission_test.go`, and elections are text files.

The simulator now charges a microsecond per declared operation, and panics above 32,768 in one task or on a disk access from a
node's loop, a mapped table included. It cannot see work that the code does not declare.

## What it cost

Profiles of three nodes with 16 shards of 625,000 accounts at 60,000 transfers/s, on 8 busy cores, 7 s each: 10.7 s of CPU before and
13.4 s after. Of the difference, the [standby](warm-successor.md) is 0.8 s, scheduling 0.4 s and the monitor 0.2 s. The same
step also replaced the gRPC server.

## A flood that reaches the shard

The gateway's surge limit stops most floods, and so hid three faults of the shard's shares. They showed on 2 shards with 4 prover workers and nodes of
2 threads, on a busy machine, where 200 unread streams or 2,000 full batches ran beside 1,000 payments/s of another token. A flood that starts first is no surge.

| Why the light token was refused | Change |
| --- | --- |
| A share counts sealed blocks, and the ninth that it leaves free is less than the open block | A far heavier token's weight does not count against a light one. The backlog stays below twice its limit |
| The limit follows the rate of ordering, and falls below the backlog between two proofs | The same |
| The flood's credits from another shard congested the provers, so no token here was the heavy one | Credits count as one more token |

Counting the open block would have fixed only the first. Of 6,000 payments per run, with the flood starting first, the old code refused 13 in one run of 8. With the first change, 3 runs
of 20 still had 83 to 286 refusals; logging them in one found the third cause. With both, 16 runs had none. That sample is small, and each cause has a unit test.

## Mistakes and limits

- A token with a small backlog was first exempt from the provers' congestion whenever another token had eight times as much.
  Small blocks congest the provers by their number, so the other token must now fill a whole proof.
- One seed in 600 found an older fault. With one block per proof and one worker, a run never counted as full, so four shards
  accepted 74 blocks, which is 74 s of proofs. A run at the block limit now counts as full.
- Checking every open submission for cancellation four times a second took 3% of a node. It is now once a second.
- A page fault in a mapped table blocks its thread without releasing the Go scheduler's slot. A hung disk can therefore still
  stop a whole process at its next garbage collection. Its peers then see a silent node.
- "Each limit has a test" held for the policies, but not for their callers. Of 17 checks in the gateway that were disabled in turn, 10 failed none of its tests, and neither did a replica's
  four bounds on its queues fail the simulation. All now have a test.
