# Forced payments overpaid a closed account

**Found by** an independent test of the wallet rules, on real processes.

**Symptom.** A closed account owed 50. Five forced transfers of 50 were all final, and it held 200.

**Cause.** The node that took [a repayment](closed-account-debt-cannot-be-repaid.md) compared it with the final debt, which counts no repayment that is under way.

**First fix.** The node lowered the debt for the batch's later repayments. That let [a repeated key](repeated-key-overpays-closed-account.md) through, charged refused
repayments to the debt, and did nothing for concurrent batches. An independent test of the clients then showed that one batch of the SDK is enough, since it sends each payer to its
leader: of six repayments of 50 from six shards, two or three were final. With the fix below, one was, in three of three runs.

**Fix.** The leader of the closed account's shard decides, from its tentative state and after it has consumed the credits that were final before the request. So the payer must be on
that shard. The node's reads and the operation's flag `RepaysDebt` are gone.

Payers on two shards cannot be exact without a reservation that outlasts faults: each leader would accept its repayment alone, and a stall can keep either block unordered for any time.

| Option, not built | Why not |
| --- | --- |
| A lock in a node or in the payee's leader | A failover forgets it, while the repayment's block can still be adopted |
| An ordered reservation on the payee's shard, with an expiry | A stalled repayment is ordered after the expiry |
| The same without an expiry | A node that fails after reserving leaves the debt unpayable, and a refused repayment has had an effect |
| The orderers refuse the second block | It drops other payers' accepted transfers |
| The payee's shard returns the excess | The closed account has the money at the heights between |

**Cost.** A repayment from another shard is refused with `account_closed`, as all are before cluster version 4. It takes two transfers, through any account on the payee's shard. That also
applies to a forced refund. A repayment waits for one confirmation by the orderers. After a refused one, its payer's later operations wait for [the router's retry](lost-refusal-reorders-batch.md), since a debt may
have arisen by then.

**Tests.** `TestConcurrentRepaymentsStayWithinTheDebt` and its neighbors in the leader. On real processes, `TestRepaymentsOfConcurrentCallsStayWithinTheDebt` and `TestRepaymentsOfOneBatchStayWithinTheDebt`.
