# A restart behind slow node links let expired transfers pay

**Found by** an independent test of ledger time, on real processes. All orderers restarted while their round trip to the nodes was 2.9 s, and heard the nodes before each other.
Ledger time then stayed 2.9 s behind, and a transfer and a token that had expired 2.1 s earlier paid.

**Cause.** A starting orderer dates a node's report by its arrival, and bounds its age only by the delays between orderers. It took the difference for a step of the wall clocks, which was no lag.

**Fix.** [Every pending forward step is now a lag](ordering-unnoticed-freeze.md), whatever its cause. In one run of the same test, the transfer did not run. `TestStartFromTheSlowReportOfANodeIsALag` shows the lag.

**What remains.** Ledger time is still behind by that round trip for 15 minutes, so dates are early, and each such restart adds as much (`TestRestartBehindSlowNodeLinksKeepsLedgerTime`, an expected failure). Correcting it at once needs a measured
round trip to the node. The time since the orderer's start is no substitute: after a late connection, it would let a real step pass as a delay.
