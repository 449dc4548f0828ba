# A pause kept a cut-off node healthy

**Found by** an independent review of the adaptive timeouts. A node that resumed from a pause of 12 s without its links was ready for 19 s.
After a pause of 20 s, a revoked token paid for 31 s instead of at most 10.

**Cause.** A round trip that spanned the pause became the message delay, which had no cap and which every health timeout follows. The 10 s
began only when the node turned unhealthy.

**Fix.** A round trip counts ticks, and the delay has the cap of the other timeouts. The 10 s run from the start of the
node's last confirmed read, by the monotonic clock or, to cover a suspend, the wall clock. Beyond them, a node that still seems healthy makes such a read for each batch; refusing outright would
have turned slow machines into unavailable ones.

**Cost.** Without orderers, submissions are refused slightly earlier: the 10 s no longer follow the health timeout.

**Tests.** `TestReplyThatWaitedOutAPauseKeepsNoNodeHealthy`, `TestStaleNodeConfirmsTheTokenAlthoughItSeemsHealthy`.
