# A read hid the pending diversion of an account in debt

It was found in the study of [a rejected closure](diversions.md), and left open.

**Symptom.** An account owes 1,400 and has a credit limit of 0. After a payment of 1,400 from another shard it reads as empty, like an account without a limit. Once its shard consumes the credit, it owes 1,400 again.

**Cause.** The projected diversion only lowered `available`, which stops at 0.

**Fix.** `Account.pending_overflow` has the projected amount, which the shard's answer already carried. Taking it out of `balance` and `overdrawn` was rejected: the accounts would no longer sum to the supply at that height.
The audit and the history checker compare the field. Before cluster version 6 they also accept 0, which a node of the previous release answers.

**Test.** `TestReadShowsThePendingDiversionOfARepayment`.
