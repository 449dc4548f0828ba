# A paused node accepted an expired token

**Found by** an independent test of ordering. After a pause of 6 s, one node made 28 to 116 of 200 payments with a token that the
others already refused.

**Cause and fix.** Heartbeats from the start of the pause set the node's ledger time back until a fresh one arrived. The
[fix of the same cause](ordering-paused-node-rewinds-time.md) is in the node's estimate and not in the orderers, so it covers tokens too, at no further cost.

**Test.** `TestHeartbeatsThatWaitedOutANodePauseDoNotLowerLedgerTime` checks the node's time throughout the first second after the pause.
