# Each partly conflicting linked group of a payer needs its own resend

**Found by** an independent test of the core, by reading. Ten such groups of one payer took 11 forwards in a unit test (`TestManyPartlyConflictingGroupsNeedOneResend`, an expected failure). Ten unknown payees take 2.

**Cause.** A member's conflict makes the leader withhold its payer's later operations until the next forward. The other members of the next such group have to execute to be rejected, so that group is withheld whole.
The router's resends are up to 1.6 s apart. This costs only time.

**Open.** No fix was tried. The router could resend at once when a reply has brought such a refusal.

**Related suspicions, checked by reading only.** A withheld operation can be overtaken by another batch or another payer, but order is promised only for one payer within one batch.
Two relays can reorder forwards, and the leader then drops the lower ID, but the router resends that submission under a higher ID.
