# A restart behind slow node links let expired transfers pay

**Found by** an independent test of ledger time, on real processes. All orderers restarted while their round trip to the nodes was 2.9 s, and heard the nodes before each other.
Ledger time then stayed 2.9 s behind, and a transfer and a token that had expired 2.1 s earlier paid.

**Cause.** A starting orderer dates a node's report by its arrival, and bounds its age only by the delays between orderers. It took the difference for a step of the wall clocks, which was no lag.

**Fix.** [Every pending forward step is now a lag](ordering-unnoticed-freeze.md), whatever its cause. In one run of the same test, the transfer did not run. `TestStartFromTheSlowReportOfANodeIsALag` shows the lag.

**Second fix.** Ledger time was still behind by that round trip for 15 minutes, so dates were early. From cluster version 4, a `RecoveryRequest` carries its send time, which a node repeats.
The start takes the wall clocks if they are ahead by at most 2 s plus the shortest such round trip, as it already did for delays between orderers (`TestRestartBehindSlowNodeLinksKeepsLedgerTime`).
One slow node widens nothing (`TestRestartWithOneSlowNodeLinkKeepsAClockStepPending`). It was tested in the simulation only.

**Cost.** If every node is slow during such a restart, a real forward step of up to that round trip, at most 10 s, plus 2 s is adopted at once.

**Rejected.** The time since the orderer's start is no substitute for the round trip: after a late connection, it would let a real step pass as a delay. Later, faster reports cannot correct the start,
because a node's estimate follows the restarted orderers within seconds.
