# An account could be closed while its money was in escrow

**Found by** a review of the known limits. An account whose whole balance was in escrow looked empty, and the return then paid a closed account.

**Cause.** A payer's shard never learns of a payout, so it cannot tell an open escrow from a paid one.

**Fix.** From cluster version 6, the node that gets a closure confirms the height and asks the other shards whether they have an escrow of that account, in their inbox or among their holds. If one has, it refuses the closure
temporarily. The escrow ends within a minute, and the resend then succeeds, or is rejected because the money is back. A shard scans its holds only while one of its escrow accounts has money.

| Option | Verdict |
| --- | --- |
| A message to the payer's shard for each payout | A credit without money, and a counter in the account, on the path of every group |
| Search the account's statement for recent escrows | It needs no new query, but "recent" has no bound while a coordinator is down, and a busy account has many pages |
| Reject the closure as `account_not_empty` | The shard's block cannot prove that verdict, and the ID would end although the escrow is usually paid within a second |

**Cost.** A call of closures makes one query for each shard, and is refused while a shard has no replica that answers. It could not be confirmed then before either. An escrow that becomes final during the call is concurrent with it, and its return still arrives.

**Tests.** `TestEscrowsQueryFindsThePayersOfOpenEscrows`, `TestLinkedGroupsAcrossShards`.
