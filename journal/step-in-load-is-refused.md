# A step in load is partly refused beside another token

**Found by** a review of this journal. A step to 80,000 operations a second on four idle cores is refused in part for 7.8 s.

**Cause.** A token's allowance grows by 2% per window, because the only sign of spare provers is the receipts' latency, which shows an increase a proof later.

**Open. No fix was tried.** A faster growth lets a flood delay the other token, which is what the limit prevents. A fix needs an earlier sign of the provers' spare capacity.

**Test.** `TestStepInLoadIsAdmittedByAnIdleNode`, an expected failure.
