# A stall during a planned change can drop accepted transfers

**Found by** a review of the tests' history. On a busy machine `TestScenarios/RestartNodesInTurn` sees drops after a leader was silent for 125 ms. It was [fixed later](stalls.md) for stalls of up to a second, and the two tests below lost their mark.

**Cause.** Followers cannot tell a stall from a failure. They depose the leader, and its open block, which only it has, is lost. Its transfers are reported as dropped, and the default call resends them.

**What a fix would cost.** A longer timeout lengthens every failover and only moves the limit. Copying each operation to a majority before its acceptance adds a round trip and an fsync to every `WaitAccepted`.
A leader that is stopping already hands over without a drop; the one that stalls may be any other.

**Tests.** `TestKnownBugShortStallDuringADrainDropsNothing` and `TestKnownBugShortStallCausesNoElection` pause a leader in the simulation. They require that 50 ms cost nothing, and expect the failure at 200 ms.
Real clusters log such drops without failing, since no test can keep its machine from stalling.
