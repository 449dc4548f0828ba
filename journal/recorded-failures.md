# A failure whose cause can lapse is recorded

**Problem.** A refusal leaves no record. If its cause lapsed, a resend [ran the operation after its payer's later ones](second-call-runs-refused-operation.md). Withholding
those until the refusal had arrived protected only the router's own resends, and [cost a round trip for each excess repayment](excess-repayments-need-many-resends.md).

**Rule.** An operation runs only after each earlier one of its payer in the call is recorded or can never run. `test/payerorder` states it, and the leader, the router and
the SDK run its 21 cases. The rule existed three times before, and the cases showed that the router and the SDK both resent an unknown payer's later operations.

| Failure | From cluster version 5 on | Why |
| --- | --- | --- |
| An unknown payee | A rejection. The leader supplies the verdict and a height without that account, and the audit checks both | No shard's state shows another shard's accounts |
| An excess repayment | A rejection that execution decides | The payee is on the same shard, so the provers can check it. A verdict from the leader was planned, and would be checked only by the audit |
| An unknown payer | A refusal that covers its later operations in the call, and those of every payer that is linked to it | No shard can record an operation of an account that does not exist. Each such receipt names that account, so a router or the SDK needs no other receipt to apply the rule |
| A closed payee, a missing scope, an invalid field | A refusal that covers nothing else | The same request can never run |

A mistake, found by reading: the SDK merges concurrent submissions into one request. One caller's group with an unknown payer then had another caller's transfer of a linked payer
refused for good. The SDK now resends an operation whose refusal names a payer that none of its own groups has.

The cost is that a mistyped payee ends the ID, and takes a round of finality instead of a confirmation. The caller corrects it under a new ID.

## Groups that are refused for good

The plan was to refuse all later operations of every payer of any refused group, because a resend could still record its members: once another call has ended the refused member's ID, the
others are rejected. But one linked pair with a closed payee would then stop the rest of a payroll, on every resend of the batch. The manual promises that the other elements run, and with a
temporary refusal the SDK would need a round trip for each such group.

Instead the leader checks the ended member too. If that would be refused for good, the others are refused again and never recorded. So the group can never run, and the rule holds without blocking anyone.

## What version 4 keeps

Until `finish-upgrade`, the two `withholding.go` files of the leader and the router keep the old behavior. A batch of 4,000 pairs of a repayment and an excess one, of which version 4 decided
2,743 in 30 s, is now an ordinary test on real processes, and takes one forward.

**Tests.** `TestLeaderKeepsEachPayersOrder` and its two counterparts, `TestSecondCallDoesNotRunARefusedOperationAfterItsPayersLaterOnes`,
`TestGroupWithAClosedPayeeIsNotRecordedAfterItsPayersLaterOperations` and `TestManyExcessRepaymentsNeedNoResend`.
