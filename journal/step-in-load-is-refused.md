# A step in load is partly refused beside another token

**Found by** a review of this journal. A step to 80,000 operations a second on four idle cores is refused in part for 7.8 s.

**Cause.** A token's allowance grows by 2% per window, because the only sign of spare provers is the receipts' latency, which shows an increase a proof later.

**Open. No fix was tried.** A faster growth lets a flood delay the other token, which is what the limit prevents. A fix needs an earlier sign of the provers' spare capacity.
Until the first receipts, a step that fits and a flood of the provers give the policy the same inputs, so no change of its constants admits the one and limits the other.

**Test.** `TestStepInLoadIsAdmittedByAnIdleNode`, an expected failure.
