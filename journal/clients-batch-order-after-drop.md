# A resent transfer ran after its payer's later ones

**Found by** an independent test of the clients. The same result after a temporary refusal was a documented limit of the SDK.

**Symptom.** A batch on a stream had a hold, a payment that waited at the leader, and the hold's capture. After a failover the hold was
dropped, the capture was rejected for good with `hold_not_open`, and the resent hold became final.

**Cause.** The router ended the dropped operation, which leaves its resend to the caller, and forwarded the unanswered ones to the new
leader at once. The SDK also resent whatever had been answered, while earlier transfers of that payer were still open.

**Fix.**

- Before it forwards a submission again, the router ends as unknown each operation whose payer has an earlier one that only the caller
  can resend: dropped, temporarily refused, unknown, or returned as accepted in a block that may be lost. A linked group passes that on to all its payers.
- The SDK resends an operation only when no earlier one of its payer is in an attempt. With `ReturnRefusals` it does not resend past a
  returned refusal. With `WaitAccepted` it sends the payer's earlier accepted transfers along until it has seen them ordered.

**Rejected.** Always sending the open earlier transfers along: a rate limit admits a batch's first elements, so they would use up the rate.

**Failed attempt.** `WaitAccepted` had that flaw at first: in an independent review, a batch of 400 with stalled proofs stopped at the first burst of 100. After
`rate_limited` it now sends them along only if the routing shows a newer epoch. A failover that the client had not yet noticed [could still reorder](rate-limited-resend-overtakes.md) such a batch.

**Cost.** Above a rate limit and without `WaitAccepted`, one payer's batch advances by one burst for each final receipt instead of each retry hint.

**Tests.** `TestOperationIsNotForwardedAheadOfOneThatItsCallerMustResend`, `TestResendDoesNotOvertakeAnEarlierTransferOfItsPayer`.
