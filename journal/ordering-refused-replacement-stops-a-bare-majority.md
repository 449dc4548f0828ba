# A refused replacement stopped a bare majority

**Found by** an independent test of consensus, on real processes. A replacement of an orderer ran beside its original, and the other orderers refused it. With one zone down, finality then stopped
when a node restarted (3 of 3 runs). It also stopped when the zone failed after the replacement had gone, if a node had earlier lost its link to the original (2 of 2).

**Cause.** A regression of [the incarnation numbers](ordering-copy-of-a-paused-orderer.md). A node stored the number of every recovery request, even that of an instance that no orderer hears, and which therefore cannot recover.
The node's next report carried the number to the original, which recovered again. A bare majority with a node down has no source for a recovery. A node reports only after its start or without a leader, so the number could stay unnoticed until a zone failed.

**Fix.** A recovery sends the numbers to the nodes only after another orderer has replied to it, or with a term range. A number that a node stores has therefore been stored by an orderer, whose heartbeats pass it on at once.

The safety argument is unchanged. Requests to orderers always have the numbers. A recovery through the nodes has them in every request that reserves or fences its term range.
A recovery through the orderers takes two rounds, and the second sends the numbers to the nodes too.

**Considered.** A node could store the numbers only with a term range. It would then learn of a copy that recovers through the orderers only from read replies, which widens the remaining case of a copy and a failed disk.

**Cost.** No new message, field or write.

**What remains.** If an orderer does hear the second instance, because it has lost its connection to the original, the original recovers again at once. With a bare majority and a node down, that waits for a lost process,
as a restart of the original would. The original cannot tell whether the second instance has completed a recovery. This follows from the rules and has no test.

**Tests.** `TestCopyThatOnlyNodesHearDoesNotStopABareMajority` fails without the fix. Both cases on real processes passed with it, one run each.
`TestRandomFaultsWithACopy` and `TestRandomFaultsInVersion4` passed 200 seeds each.
