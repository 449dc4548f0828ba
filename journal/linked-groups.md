# Linked groups across shards

## Problem

A wallet plus a voucher, sent as two holds, paid the merchant 800 of 1,000 when the second capture failed. A linked group prevents that, but its payers had to share a shard, and an exchange needed a provider's
accounts on every shard. Shards prove their blocks alone, the orderers see only credits, and a credit cannot fail. [The model](wallet-model.md) settled the protocol. This file has what the model left out, and how it is stored.

## Who takes the second step

| Option | Result |
| --- | --- |
| The coordinator pays by itself once it has every escrow | Its state would need each member's 64 legs and 640 bytes of text, and a long record has 255 bytes. Not built |
| The payer's shard keeps a hold, and pays when the coordinator tells it to | Three proofs, messages without money, and payees that are paid at different heights. Not built |
| The node that has the call sends the whole group once the escrows are final | Chosen. The escrow stores only a hash of the group. If the node stops, a resend through any node completes the group, or the deadline returns the money |

So "no caller is needed" means that a group always ends, and not that it is paid. The deadline is one minute, also if `expiresAt` is later: a caller that stops must not lock a wallet for a day.

## Records

A remote member keeps its kind and all of its fields on both shards, and a tagged field gives its stage. So admission, limits, freezes, the wait for ordering, resends, refunds and the payee's statement needed almost no
change. Kinds of their own, with the escrow account as `from`, would have needed a second key for each of those.

The model has a map of escrow endings. Here the ending is the member's own record on the coordinator, under its own key, and **the shard has that record exactly when the escrow has ended**. At the deadline the shard
writes a cancellation. The ID index then answers resends and lookups as for any operation, and a prover needs no proof of absence: each such record names the slot of an open escrow. A return follows each rejected record,
as a diversion follows its credit. The model also returns an escrow when the group's first ID has ended. That would cost an index read for each escrow, so here the group's second step does it.

The fields that only an escrow's credit may have are those of the audit, so the fourth audience of [the plan](state-layout.md) was not needed. The record on the payer's shard succeeds and names the payee, so its evidence would have
passed for that of a payment. Verification refuses it, and a node asks the coordinator instead.

An open escrow is `STATUS_UNKNOWN`. `STATUS_ACCEPTED` would tell a merchant that only a failover can still undo it, and a new status would reach callers that do not resend it.

## What the model left out

| Subject | Rule, and why |
| --- | --- |
| Room in a block | A member adds a return or its diversions, never both, so the largest group still fits an empty block. A return counts against the segment to its payer's shard |
| A deadline while a block opens | Opening a block ends overdue escrows, after the leader has found the member's ID unused. It checks again, or it would execute a member without an escrow |
| A block of format 4 | A paused leader can get the activation and an escrow together. That block does not consume it |
| Freezes, overdrafts, the limit on debt | They apply when the escrow is funded. A return is a credit, and cannot fail |
| A closed payee | Both steps check it. If it is closed between them, every member has `linked_operation_failed`, and that member records the payee |
| A payer that is closed with an open escrow | The return reaches it. To refuse the closure, its shard would need a message for each payout. Waiting until the deadline is not enough, since a return can be later |
| Rejections rest on ordered state | An escrow is ordered before the coordinator consumes it, so a prediction adds it to the ordered state. A return releases a debit limit, so a rejection for a limit that has a hold or an escrow now waits for the inbox too |
| Cancellations | The payer's shard answers with the escrow, and the node then cancels on the coordinator. Only the first knows whether the payer is a treasury account, so it checks the scope although the ID is used |
| Payer order | A step starts together with its payers' earlier steps, or after their outcomes. A remote member has its place with its escrow. If later transfers waited for its payout, 200 exchanges of one provider would take 400 proofs. They take two if their escrows share a block. A group whose first payer has an earlier group under way waits for that |
| An asset that the coordinator lacks | The totals of a shard listed only its own assets, and so missed an escrow in flight |

## What the simulation found

The first 20 seeds passed. Of 1,000 more, 6 failed:

| Seeds | Failure | Correction |
| --- | --- | --- |
| 1 | After an unknown payer, the node refused that payer's later group for good, although an earlier call had decided it | Only a shard can refuse for good. The node's own refusals are temporary |
| 2 | A remote member was refused only because it followed such a payer, and the node had its group rejected | That refusal stops the group, and leaves it to a resend |
| 1 | A lookup asked the coordinator with less than a tick left, and overran its timeout | It answers `in_escrow` then |
| 1 | The coordinator's cancellation lacked the reference of the request | It is copied |
| 1 | A check expected that no call of a harmless phase is dropped, but a second step ran in the next phase | The check was wrong for calls with several steps |

## Cost

Both versions were linked into one program, which alternates between them block by block on `BenchmarkBlock`'s traffic, with 625,000 accounts and a weight of 1,500. The figures are the median nanoseconds for a transfer, from execution
to a replica's commit, before and after, on one core of a busy machine.

| Transfers | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Plain | 4,068 to 4,159 | 4,271 to 4,258 | 3,960 to 4,011 |
| Linked in pairs on one shard | 6,018 to 5,993 | 5,909 to 5,932 | 5,978 to 6,049 |
| With a code | 6,526 to 6,970 | 6,848 to 7,286 | 6,504 to 6,798 |

Earlier runs of the linked pairs ranged from -1% to +5%. A transfer with a code was 15% slower at first, because each encoding visits every row of the table of tagged fields. It now skips the seven rows of escrows,
and **is still 5 to 7% slower**; the fields are 56 bytes larger, and are copied by value. The throughput of groups across shards was not measured; [the outside check](outside-check-of-groups-and-holds.md#times) has their latency.

With 0.2 s proofs on a quiet cluster, a group across shards took 0.75 s, and a group on one shard 0.3 to 0.5 s.
