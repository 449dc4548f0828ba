# An expired hold that still reserved money

**Found by** an independent test of the wallet rules. 30,000 accounts held their whole balance until one time. Half a second later,
their voids got `hold_not_open` and their payments `insufficient_funds`, which ends an ID for ever.

**Cause.** A hold counts as ended from its expiry on, but its money is released only by the leader's own operation, and the leader appends
1,024 of those per tick and per block, in order of expiry. A payment ran without regard to its payer's overdue holds.

**Fix.** The builder also keeps the expiring holds in one heap per payer. Before a debit that lacks funds, or a closure, the leader
ends that payer's overdue holds until the money suffices, over several tasks and blocks if it must. Only the order of the leader's
operations changes, so no format does.

Two more rejections followed from an open block's timestamp, which is up to 250 ms old: that of a payment whose payer's hold expired
meanwhile, and `exceeds_debit_limit` just after midnight. Both now [wait for the next block](shard-expired-transfers-fill-backlog.md).

| Option | Verdict |
| --- | --- |
| Wait or refuse until no hold of the shard is overdue | Needs no index, but a million holds take over a minute at the paced rate |
| End all overdue holds first | One payment would fill the backlog for every caller |
| **A heap per payer** | Chosen |

**Cost.** A leader or standby keeps a second heap entry and map entry for each hold with an expiry, and a heap for each of their payers.
The memory and the time to build them were not measured.

**Tests.** `TestExpiredHoldsCauseNoRejection`, `TestHoldThatExpiresDuringTheOpenBlockCausesNoRejection`,
`TestDayThatEndsDuringTheOpenBlockCausesNoRejection`.
