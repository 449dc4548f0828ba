# Two orderers kept the revocation of a superseded removal

**Found by** an independent test of the core, from an earlier one's reading of the code.

**Symptom.** Three orderers committed the removal of a node, which no node received. One lost its disk while the other two were down, so the chain recovered with that node as a member.
The two discarded their data at their return, but kept refusing the node's certificate (4 of 4 runs whose setup completed; 8 of 13 setups did not). No client call failed, and `status` showed no problem.
One configuration change ended it.

**Cause.** A process ignores a configuration with a lower version than it has saved, so that a replay or an empty disk cannot bring a revoked certificate back. After a recovery, a lower version can be the right one.

**Fix.** An orderer adopts its state's configuration without that check once it is as new as one that the leader has applied in its own term.
The finder had suggested doing so once the orderer may serve nodes, which we rejected at first: one that is merely behind may do that too, and would forget a true revocation.
[A starting prover](revoked-certificate-behind-the-chain.md) then needed the stricter condition anyway.

**Tests.** `TestCurrentConfigLacksTheRevocationOfASupersededLog` runs the recovery, and `TestRevocationOfASupersededLogIsForgotten` the process's rule.
