# Each partly conflicting linked group of a payer needed its own resend

**Found by** an independent test of the core, by reading. Ten such groups of one payer took 11 forwards in a unit test, and the router's resends are up to 1.6 s apart. Ten unknown payees take 2.

**Cause.** [After a refusal whose cause may go](lost-refusal-reorders-batch.md), the leader withholds the payer's later operations until the next forward. It counted a group member's conflict among those refusals.
The other members of the next such group have to execute to be rejected, so that group was withheld whole, and so on.

**Fix.** A conflict withholds nothing, in a group as outside one. The member can run in a resend only if the request that has its ID is dropped. That request precedes the payer's later operations
in the shard's blocks, and a failover drops only a suffix of those, so they are dropped too. Members with any other refusal still withhold their payers. The ten groups take one forward.

**Rejected.** An immediate resend by the router would still take 11 round trips. Executing only the rejections of a withheld payer would order them before its earlier transfers.

**Cost.** None is known.

**Tests.** `TestManyPartlyConflictingGroupsNeedNoResend`, `TestConflictDoesNotHideAnotherRefusalOfItsGroup`.

**Related suspicions, checked by reading only.** A withheld operation can be overtaken by another batch or another payer, but order is promised only for one payer within one batch.
Two relays can reorder forwards, and the leader then drops the lower ID, but the router resends that submission under a higher ID.
