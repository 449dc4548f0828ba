# Two orderers kept the revocation of a superseded removal (open)

**Found by** an independent test of the core, from an earlier one's reading of the code.

**Symptom.** Three orderers committed the removal of a node, which no node received. One lost its disk while the other two were down, so the chain recovered with that node as a member.
The two discarded their data at their return, but kept refusing the node's certificate (4 of 4 runs whose setup completed; 8 of 13 setups did not). No client call failed, and `status` showed no problem.
One configuration change ended it.

**Cause.** A process ignores a configuration with a lower version than it has saved, so that a replay or an empty disk cannot bring a revoked certificate back. After a recovery, a lower version can be the right one.

**Not built.** The finder suggested adopting the state's configuration without that check once the orderer may serve nodes. An orderer that is merely behind would then forget a true revocation until it has caught up,
unless the discarded log is recorded durably as the reason. We kept the refusal, which needs three failed orderers and costs one node two of its five links.

**Test.** `TestKnownBugRevocationOfASupersededLogIsForgotten`, as an expected failure. It shows the process's rule, not the recovery.
