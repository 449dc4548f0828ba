# A second call runs an operation that the first one refused

**This bug is open, and no node can fix it.** It was found with [the fix for a lost refusal](lost-refusal-reorders-batch.md).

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
SDK sends `never`. A new request field could say so, and the third option would then be right for those requests alone. It would not help a program that resends as the manual says today. It is not
built: the leader would have to read the outcomes of a payer's later operations before it runs the first, in every resend after a failover. The SDK cannot do it alone by looking up the
batch before it resends, because the first call may still be on its way.

**To avoid it,** pay only accounts whose creation is final. A node reveals no account's ID before that, so the payee must have been guessed or mistyped.

**Test.** `TestSecondCallDoesNotRunARefusedOperationAfterItsPayersLaterOnes`, as an expected failure.
