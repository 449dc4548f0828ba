# After the restore of an old backup, `cluster add` accepted a removed node's certificate

**Found by** an independent test of backup locations. It restored a backup that was over an hour old, added and removed a node, and added it again with the same config directory.

**Cause.** [The bound of a removal](registration-undoes-revocation.md) was the earlier of the node's wall clock and ledger time, so that one clock that is ahead cannot block a name.
But ledger time lags for 15 minutes after a long stop, while certificates are dated by wall clocks. `finish-upgrade` set its bounds for nodes and prover keys the same way.
A serving node whose clock was behind also lowered the bound.

**Fix.** The node's wall clock counts only within the range that the orderers allow: from ledger time minus its lead and 5 s, to ledger time plus its lag. A removal takes the lag from the
orderers' heartbeats. Those have none before cluster version 4, so `finish-upgrade` takes it from the wall clocks of an ordering majority in its survey. No message or stored field changes.

**Rejected.** The wall clock alone, with which one node could block a name. A survey of the orderers in each removal, which waits 1 s for a dead one.

**Cost.** If the serving node and an ordering majority are all ahead, the bound is ahead at once, where it used to be after 15 minutes. So it is if only that majority has been ahead for longer.
Until that time a removed node needs another name, and after such a `finish-upgrade` a new prover key may be refused.

**What that missed.** If the serving node's clock was behind during a lag, the bound was too low by that error. [Enrollment IDs](enrollment-ids.md) need no bound, and
a removal in cluster version 4 now adds the whole reported lag to ledger time.

**Tests.** `TestRemovedNodeReturnsOnlyWithANewEnrollment` and `TestRemovalInVersion4ReadsNoClockOfItsNode`.
