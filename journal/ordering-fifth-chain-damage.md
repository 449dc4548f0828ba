# The fifth damage of an orderer's chain without a repair made it exit at every start

**Found by** an independent test of the core, from an earlier one's reading of the code. It is a regression of the repair that keeps damaged chains.

**Symptom.** An orderer that was cut off from its peers had its chain damaged five times. After the network had healed, it exited with "replace the disk" (2 of 2).

**Cause.** `QuarantineChain` had four names for damaged chains, and failed when all were in use.

**Fix.** The number has no limit. The finder suggested replacing the fourth, but its readable records may be the last copies.

My first version took every name with that prefix and a number. An independent test of it lost an operator's copy `damaged-chain-20270110` that way, so only consecutive numbers from 1 count.

**Cost.** A disk that keeps damaging the chain during its repair fills up instead. `pollard_orderer_resets_total` counts each time.

**Test.** `TestEveryDamagedChainIsKeptUntilTheRepair`.
