# A chain query timed out before it had asked every orderer

**Found by** one run of `TestRandomFaultsInVersion4` with seed 101. The seed passed on a later commit, before this fix.

**Cause.** A query waited 2 s for each orderer, because the node's step delay was still widened after the faults. Its timeout used the step delay at the end of a wait. That had fallen, so 3 s applied to waits that were chosen for 16 s.

**Fix.** The timeout follows the highest step delay under which the query has waited (`TestQueryAsksEveryOrdererAfterTheStepDelayHasFallen`).

**Cost.** A query that no orderer answers keeps its longer timeout when the step delay falls.
