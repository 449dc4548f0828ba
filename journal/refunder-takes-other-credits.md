# An inferred payout gives a refunder the other payees' credits

**Found by** an independent test of [the inferred payouts](lost-payout-is-refunded-twice.md), which introduced it. A remote member split 300 to its refunder and 200 to another payee, and the refunder refunded all 500.
The substitute paid the refunder 500. The runbook then had the payer pay "each other credit", so the payer ended 200 short and the refunder 200 ahead.

**Cause.** A refunder may refund more than its own credit. Neither the escrow's credit nor the refund's names the legs, so the substitute cannot tell this split from a transfer of 500.

**Fix, in the runbook only.** The operator has the request. Each payee gets its credit less what `debits` lists for it, and a refunder that is listed with more first pays the excess to the payer. That restores every balance.
It also covers a payee that has refunded only a part of its credit, for which the step had no rule.

| Rejected option, none of them built | Why |
| --- | --- |
| Read the legs from the funding on the payer's shard | That block may be lost too, or be below the location's height and need a search. Every attempt of one plan must build the same substitutes |
| Send the legs with the escrow's credit | It enlarges the credit of every remote split, for a case that needs the loss of all replicas |
| Infer no payout | The payer is then repaid twice unless the operator acts, also for a plain transfer |

**What remains.** The report, the statement and the feed show a credit that the split never had, until the transfers of the runbook offset it.

**Tests:** `TestLostBlocksRunbookSettlesLostAccountsAndRefunders` follows the step. `TestKnownBugInferredPayoutIsAtMostTheRefundersCredit` is expected to fail.
