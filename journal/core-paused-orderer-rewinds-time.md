# A delayed report started ledger time too early or too late

**Found by** an independent test of the core. An orderer that was paused for 14 s just after its restart started ledger time 14 s behind, and an expired
transfer and hold paid. In a build with clock offsets, one clock that was 4 s ahead and one round trip of 6 s started it 4 s ahead.

**Cause.** A report bounds a peer's clock only within its round trip. The start took the low end of that range however wide it was, or the orderer's own
wall clock anywhere within 10 s of it.

**Fix.** The own clock corrects at most 2 s. If it is further ahead and a delay could explain that, the orderer waits until those reports are replaced
or expire. Waiting without a limit would hang a cluster on slow links, so after 6 s it starts at the low end. It then reports the range as a
[lag](expired-things-pay-after-a-long-stop.md), and adopts a majority's step within that range at once.

**Wrong guess.** The start that is ahead first seemed to have no fix, since one report cannot tell a delay from a wrong clock. But a start that is
too low can be corrected later. The first version then failed `TestRestartWithSlowReportsLeavesNoStep`: after its wait it trusted a node's report that
had been just as slow. It now remembers the longest delay.

**Cost.** With round trips above 2 s, an orderer's start can take 6 s longer.

**Tests.** `TestReportThatWaitedOutAPauseStartsNoLedgerTime`, `TestOneWrongClockDoesNotAdvanceAStartWithSlowReports`.
