# A node without a link to a shard's leader could not look up pending operations

**Found by** a review of the code. Such a node could pay through another replica, but the lookup of that payment was `STATUS_UNKNOWN` until it was final.

**Cause.** Only the leader knows pending operations, and only forwards were relayed.

**Fix.** From its second round on, a lookup also goes to the leader through another replica, unless the leader has lately answered one directly. The leader confirms its epoch as for any lookup. Replies to lookups
have their own timestamp: they take the control connection, and would otherwise hide a broken bulk one from the forwards. It needs cluster version 4.

**Cost.** A leader that is silent for 1.6 s gets such lookups twice, and a relayed one is not cancelled. **Test.** `TestNodeWithoutALinkToTheLeaderFindsAPendingTransfer`.
