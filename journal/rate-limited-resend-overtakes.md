# A rate-limited resend overtook accepted transfers that a failover had dropped

**Found by** a review of [the order of resends](clients-batch-order-after-drop.md), and shown with a fake node.

**Symptom.** With `WaitAccepted`, a batch's start was accepted and its rest was `rate_limited`. A failover dropped the start, and the SDK's resend of the rest ran first in the new epoch.

**Cause.** The SDK sent the accepted transfers along only if its routing showed a later epoch, which it learns after the fact.

**Fix.** A rate-limited operation waits until a lookup shows its payer's accepted ones as ordered. Those that a lookup does not find pending in their block, or whose epoch
has ended, are sent along instead. A failed lookup has the same effect, so the wait ends without it.

| Rejected | Why |
| --- | --- |
| Resend once a lookup finds them still pending | The failover can follow the lookup. The test now has that case |
| Send only the payer's last accepted transfer along | In a new epoch it would overtake the ones before it |
| A request field with the expected epoch | It would cost no time, but nodes of the previous release ignore it |

**Cost.** Above its rate limit, one payer's batch advances by one burst for each round of finality, and not at all while proofs stall. The lookups use the token's rate of reads.
600 transfers at 100 a second took 8.8 and 10.2 s (unary and stream), against 5.8 and 5.5 s before; one run each, on an overloaded machine. With the leader killed they took 8.9 and 8.1 s, against 6.8 and 5.5 s.

**Test.** `TestRateLimitedResendKeepsItsOrderThroughAnUnnoticedFailover`.
