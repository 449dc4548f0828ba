# A large batch that its own resends starved

**Found by** an independent test of the shards. One batch of 2,000 refunds on a disk with 2 ms reads, or of 8,192 refunds of one old split, got no receipt
in 40 s, although thousands of them had moved money.

**Cause.** The router resent a forward after 200 ms without a reply, which voided the replies that were due. Each resend queued all its reads again behind
the earlier ones, which nothing cancelled, so the newest forward always waited longer than the next retry.

**Fix.** On each tick the leader sends an empty reply for each forward in which over 32 operations had to wait, and the router postpones that forward's resend. A forward that times out at the leader
cancels its queued reads. A read has at most 32 operations of one forward instead of 256, so that some finish within the 3 s timeout on a slow disk. The rest
is refused as `unavailable`, and the caller resends it. The two batches now end in 3.3 s and 10.6 s, in one run each on a busy machine.

**A failed attempt** sent those replies for every waiting forward. Then 3 of 160 seeds on slow machines made no progress, against 0 before, and their busiest nodes answered no request for a report.

Accepting the replies to earlier forwards was not tried: it leaves the repeated reads, and an earlier forward's refusal says nothing about a later one.

**Cost.** One small message per large waiting forward and tick. The previous release's router accepts it as a sign of the leader's progress, so it needs no new cluster version.

**Tests.** `TestOnlyALargeForwardThatWaitsIsReportedOnEachTick`, `TestTimeoutCancelsOnlyTheReadsOfItsCall`, `TestForwardIsNotResentWhileItsLeaderReportsIt`.
