# A capped wallet's payment overtook the top-up before it in its batch

**Found by** an independent test of [the wait for final credits](later-request-overtakes-final-credit.md), before its release. In one batch on one shard, a wallet with a `maxBalance` paid 50 of its 1,000,
received 100 and paid 1,020. The last payment was rejected as `insufficient_funds`. Without the limit, and before that change, it was final.

**Cause.** All three now wait for one confirmation, each in its payer's queue, and the leader then ran one queue to its end before the next. Earlier, a payment that lacked funds waited for a confirmation of its own, which let the others run first.
The same mistake had three more effects:
- A top-up overtook the payment that made room for it, and was diverted.
- If the confirmation came between two slices of a large batch, the later slices ran before the requests that it released.
- The requests of a disk read that ended after their confirmation also ran payer by payer.

**Fix.** A confirmation gives each request that it releases, and each confirmed one behind those, a task of its own, and sorts the caller's tasks by arrival. A read of a confirmed call gives each of its requests a task too.

| Option | Verdict |
| --- | --- |
| Move a request that would fail to the end of the queue once | A chain of three wallets still fails, and a top-up is still diverted |
| Make all later operations of the call wait | It delays the payers without limits |

**Limits.** Only each payer's order is promised. A request that waits for something else, such as a slower read or the ordering of its payer's debits, can still be overtaken by another payer's.

**Cost.** `BenchmarkAcceptedTransfers/WithMaxBalance` took 1,599, 1,636 and 1,725 ns for a transfer before, and 1,768, 1,967 and 1,707 ns after, on a busy machine. An operation that does not wait is not affected.

**Tests.** `TestConfirmedRequestsRunInArrivalOrder`, `TestConfirmedRequestsPrecedeTheLaterSlicesOfTheirCall`, `TestRequestsOfAReadAfterTheirConfirmationRunInArrivalOrder`.
