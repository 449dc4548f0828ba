# A second call runs an operation that the first one refused

**Cluster version 5 fixes this by [recording the failure](recorded-failures.md), the second option below.** It was found with [the fix for a lost refusal](lost-refusal-reorders-batch.md).

**Symptom.** A batch has two payments of one payer. The first is refused as `unknown_account`, and the second runs. The response is lost, that account is created, and the
client resends the batch. The first payment then runs after the second.

**Why no node can fix it.** Take a second client that did get the response, waited for the account and submitted the same batch again. The API tells it to do so, and
its first payment must run: the ID is unused, and no reason for a refusal holds. Both clients send the same two requests to the same ledger, so a node gives both
the same answer. Only a change of the first call's answer could separate them, and each one breaks a promise:

| Option, not built | What it breaks |
| --- | --- |
| Refuse the payer's later operations too | The other elements of a batch run |
| Record the refusal as a rejection | A refusal has no effect, so the caller may correct the request under its ID |
| Refuse a new operation that precedes an executed one of its payer | The second client, and any that corrects one element and resends its batch |
| Remember the refusal in the leader, and repeat it | It calls an existing account unknown, and a failover forgets it |

**What the argument assumes.** That a request does not say whether it repeats a call without a response. No request does: `Pollard-Replay: possible` is on first calls too, and the
SDK sends `never`. A new field would help only the SDK, and no program that resends as the manual says. The SDK cannot do it alone by looking up the
batch before it resends, because the first call may still be on its way.

## Two prototypes, both removed

**The leader refuses a new operation that precedes a pending one of its payer.** This bug's test passed. But a client that corrects a payee and submits its whole batch again was refused, and would be on every retry:
`TestNewOperationRunsAheadOfAResentOneOfItsPayer` now guards that. Applying the rule only to requests that the SDK marks as resends would move the fault: the first call of a corrected batch
is lost, and its marked resend is refused.

**The node returns a payer's later operations to the client after `unknown_account`, instead of resending them.** The SDK would ask for it on every call, the first too. A later operation then runs only in a
request that was sent after the refusal had arrived. The prototype ended them as unknown, in the router. On real processes, the SDK resent them and they became final.
But they were in doubt from then on, so with no fault at all a `conflict` behind a mistyped payee became `STATUS_UNKNOWN`. A guess that it would starve merged calls was wrong: 2,000 callers of one payer, 1% of them
with an unknown payee, completed 19,800 transfers in 5 s, against 17,820 to 19,800 without it.

This is the lead that is left. A definite answer needs the leader's count of withheld operations, and a new temporary refusal that the SDK resends in spite of `ReturnRefusals`. That refusal must be exempt
from the token's rate limit, its waste and its surge limit, or one mistyped payee gets valid payments refused. That was not built, since it changes every batch with a mistyped payee and still leaves three cases: other clients,
a refused repayment or archived refund, and a first call that a paused node runs after the second one has ended.

**To avoid it,** pay only accounts whose creation is final. A node reveals no account's ID before that, so the payee must have been guessed or mistyped.

**Test.** `TestSecondCallDoesNotRunARefusedOperationAfterItsPayersLaterOnes`, as an expected failure.
