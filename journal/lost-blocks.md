# Continuing a shard whose last blocks are lost

**Problem.** Every replica of a shard is destroyed, and the history location lacks its last blocks. The only way on was a restore of the whole ledger to the height before the first of them, which stopped every
shard and reverted their later payments. But other shards have received and spent the credits of those blocks, so the shard cannot simply go back.

| Option | Verdict |
| --- | --- |
| Reset the shard to its last known state, queue its inbox again, and send it a debit for each surviving credit | The first design. The orderers have deleted the consumed segments, so they would accept them back from an operator. Each reader of history would need rules for a rewound cursor. And if two shards are lost, each one's inbox depends on the other's reset |
| A leader in a recovery mode seals proven blocks with the debits | The new state still starts from a root that no proof links to the tip. A second loss during that mode needs a recovery of the recovery |
| **Keep each lost header, and replace its body with a substitute** | Chosen. Heights, numbers and inbox cursors stay, so stores, statements, the feed, the upload, the audit and a restore read a substitute like any block |

**A substitute** consumes the lost block's segments again, with diversions by today's rules. It has one *recovered* operation for each credit that another shard or the orderers still have. That debits the payer whatever its balance, and uses
its key, so a resend pays nothing. The accounts that the header counts are created closed, so no ID is issued twice. A segment that only lost blocks have sent and consumed disappears on both sides.

No proof covers a substitute, as for the unproven ranges of a restore. Replicas, the audit and a restore execute it again. The orderers check that no asset's money less its debt changes. The shard's next block names the loss and
is proven from the substitutes' root, so a replica with the original bodies notices that its state is wrong.

**One commit point.** The command builds all substitutes before it changes anything, so a refusal costs nothing. One conditional write of a manifest then adds them to the location, which excludes a late upload of the originals.
The chain's record is derived from the location, so any node can repeat any step. A second loss before that record joins it.

| Survives | Rule |
| --- | --- |
| A credit of a split or a capture | Its other credits are unknown, so the key answers `partly_lost` and never pays again. A capture ends its whole hold. If the hold is lost, its key is partly lost too |
| A refund | It counts against its payment, also if that is lost and sent again. If a diversion of the payment is open, a lost release may have paid for the refund, and a return would repay it twice, so only a release remains |
| A payout or a return of an escrow | It is taken from the escrow, so the deadline returns only what a split has left. Without the escrow's funding the command refuses |
| The funding of an escrow | Its return releases no limit, since the counters may lack the amount |
| The return of a diversion | It is taken from the one matching diversion. Otherwise the command refuses |

A lost freeze, limit or cancellation cannot be known, so the shard accepts only such changes until the operator reopens it.

**Tests.** [The model](../model/lostblocks) has these rules without storage: 400 seeds have 2,890 losses, 473 of them of several shards, and 14 refusals. Each of eight wrong variants has a counterexample. It leaves out limits, diversions and [refunds of payouts](lost-payout-is-refunded-twice.md).
`test/simulation/lost_blocks_test.go` runs the production code with every kind of operation, and checks each answer against a model of the history before or after the recovery. It loses a second shard after the manifest, most orderers,
and every node. `TestShardContinuesAfterTheLossOfItsNodesAndItsLastBlocks` checks every receipt of a real load.

**What remains.**

- A reference that `load-references` bound in a lost block is free again, and one that it bound to a lost account names that closed account for good.
- One node holds the lost shards' states and the surviving credits in memory, within one call. With 5 million accounts, 197 lost blocks and 90,000 surviving credits, the command took 5.7 s in one run on 3 cores, and the shard paid after 11 s.
- A credit does not say that its operation was linked, so the report cannot name the groups that have lost members. [A resend finds them](partly-paid-group-reports-failure.md).
- A restore from disks alone fails if one of them has the original bodies. With the location it ignores those.
- Without an ordering leader the forced recovery comes first, so a refusal follows the retirement of the named processes.
