# A failover made a batch spend its rate limit on final transfers

**Found by** an independent review of [the order of resends](clients-batch-order-after-drop.md). A unary `WaitAccepted` batch of 2,000 transfers at 100 per
second stayed at 1,300 for 14 s after its leader was killed.

**Cause.** A unary call never learns that an accepted transfer was ordered. In a new epoch all of them led each resend, and the rate limit admitted only those.

**Fix.** Before it resends after `rate_limited`, the SDK bisects the transfers that were accepted in an ended epoch, with one lookup for each step.
It omits those up to the last block that is ordered.

**Failed attempt.** One lookup of all of them changed nothing: keys count against the rate limit too.

**Cost.** The lookups delay such a resend by up to 2 s. If one fails, the unconfirmed transfers are resent, which keeps the order and uses the rate.

**Test.** `TestFinalTransferIsNotResentAfterAFailover`.
