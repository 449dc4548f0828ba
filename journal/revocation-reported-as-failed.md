# `token revoke` reported a successful revocation as failed

**Found by** an independent test of tokens, with one node down. It was a regression of [the wait for every node](payment-after-token-revoke.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Behind the shipped nginx configuration, every attempt ended with 503 | The call was silent for 10.5 s, and nginx allows 10 s. `pendingMicros` existed for this, but the command set no deadline | The first attempt has 5 s, and the command waits for the rest itself |
| A token that revoked itself got `unauthenticated`, which means "no effect" | The SDK's probe was refused, and the SDK cancelled the node's open calls as if it were dead | After that refusal an open call gets 15 s for its answer |

**Rejected.** A fixed deadline: over round trips of 3 s, no attempt might finish. So it doubles after a slow attempt. A shorter wait on the node for every
caller would make a plain API call return before the token is refused everywhere.

**What remains.** If the answer to a token's own revocation is lost, the repeat is `unauthenticated`. No node can tell that caller more.

**Tests.** `TestTimeoutGrowsOnlyAfterASlowAttempt`, `TestOpenCallGetsItsAnswerAfterItsTokenIsRefused`. The finder's script now exits 0 in both variants.
