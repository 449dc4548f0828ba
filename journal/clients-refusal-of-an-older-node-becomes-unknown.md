# Through a proxy, an older node's refusal in a large batch became `STATUS_UNKNOWN`

**Found by** an independent test of [the fix for truncated responses](clients-haproxy-truncated-response.md), of which it is a regression.

**Symptom.** `pollard submit --via-proxy` of 300 transfers to nodes of 1a356d4 reported one with an unknown payee as `STATUS_UNKNOWN`, without a reason (12 of 12).

**Cause.** The SDK discarded the first binary response without a `Content-Length`, although it was complete. The batch was then in doubt, and a refusal of a resend does not prove that the first attempt had no effect.

**Fix.** Such a response is accepted if it has nothing but whole receipts, one for each element of the request.
To start with gRPC-Web instead would take small payments off HAProxy's shared connections.

**Cost.** The response of `CreateAccounts` ends with an optional field, so the first large one of an older node is still requested again.

**Test.** `TestOnlyACompleteBatchResponseNeedsNoContentLength` tries every prefix of a response.
