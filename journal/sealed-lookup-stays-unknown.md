# A lookup on a sealed cluster stayed unknown, and the checker excused too much

**Found by** the scenario `SealAmidFaults`, [in 1 of 3 runs](random-losses.md). The lookup was then left out, and with it the check that no acceptance is silently lost. A second reader put it back: 5 of 9 finished runs failed, and one more was stopped while it waited.

**Cause.** The operation was a remote member of a linked group. Its escrow was final at the seal, and its outcome was not. One saved record has 8,147 looked-up operations. The only two that stayed unknown are its only two escrows,
and each got `STATUS_UNKNOWN` with `in_escrow` 130 times, in a few milliseconds. The stopped run's location had four open escrows.

**A wrong lead.** Three of the five errors showed a receipt without that reason, as if a shard had not answered. The error quotes the last attempt, which has too little time left to ask the second shard. In the record, only that attempt lacks the reason.

**The answer is right.** The payer's debit is final, so the restored cluster has it. There a resend pays the group, and otherwise the timeout rejects it.

| Other answer | Why it is wrong |
| --- | --- |
| `STATUS_DROPPED` or `STATUS_NOT_FOUND` | They say that the ID has moved no money. The payer's balance shows the debit, and the ID will get an outcome without any resend |
| `STATUS_REJECTED` | It is permanent, and the restored cluster may pay |
| End the escrows before the seal | The seal would wait for provers and every shard's leader, and a replaced cluster must seal itself at once |

The brief forbids that an accepted transfer is lost *silently*. This receipt says where the money is. So the product is unchanged, and the manual now says which cluster to ask.
The scenario was wrong to wait for an outcome. It looks up every operation again, and accepts `in_escrow` only for an escrow that the chain shows as open.

## The exemptions of a sealed record

| Exemption | Verdict | Now |
| --- | --- | --- |
| An acceptance need not be ordered or reported dropped | Unjustified: a sealed cluster [reports the drop](seal.md#operations-that-are-pending-at-the-seal) | Only the member of an open escrow is exempt |
| Any escrow may stay open | Too wide: it covered a rejected member whose money was not returned | The member must have no outcome, and a receipt with `in_escrow` |
| Any call may fail with an error that names the seal | Too wide: it covered every read, against the manual | Only writes, and the balance evidence of an account with an unconsumed credit, which no state root will include. Nothing that is first sent after such an error may be ordered |
| `FindHeight` may call the last height final | Justified only for a node that has not seen the seal, which answers as on any idle chain | A closing call, after a confirmed read on its node, must not be final |

The checker cannot tell when a restarted node has seen the seal, so the workload's own calls of `FindHeight` keep the exemption. It also does not ask whether an escrow was overdue before the seal, which would need a time limit.

**Tests.** `TestSealLeavesAnOpenEscrowToTheRestoredCluster` gets the receipt from a sealed cluster, and then the payment from the restored one. `TestSealedRecordIsExemptOnlyFromWhatTheSealExplains` has the checker's cases.
Six of them fail with the earlier exemptions. The scenario then passed 9 runs, 6 of them with escrows. A tenth could not create its cluster on a full disk.
