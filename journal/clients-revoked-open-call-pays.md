# A revoked token's waiting call paid later

**Found by** an independent test of the clients. A transfer waited in its node for a shard without a leader, and became final 21 s after
that node had seen the revocation.

**Cause.** The token was checked only when a message was received or sent. The router also noticed a cancelled call only at its next scan,
and could forward it before that.

**Fix.** Each token has a context that ends within 50 ms of its revocation or expiry, and every call's context ends with it. The router forwards
nothing of an ended call, and a change of the configuration checks its caller before each proposal.

`unauthenticated` promises that a unary call had no effect. So an interrupted submission returns its receipts so far, and any other interrupted
change `unavailable`. `RevokeToken` is not interrupted, since a token may revoke itself.

**Cost.** One more context for each call; not measured. An operation that has already left for its leader may still run.

**Tests.** `TestWaitingSubmissionEndsWithItsToken`, `TestInterruptedChangeDoesNotClaimToHaveHadNoEffect`, `TestEndedCallIsNotForwarded`.
