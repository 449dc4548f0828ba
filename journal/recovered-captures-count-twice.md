# A hold's second recovered capture counted against the debit limit again

**Found by** a design review, and shown by an independent test. Two kept captures of 200 from a hold of 600 left `dailyDebits` at 800, and a payment below the limit was rejected.

**Cause.** The first capture ends the hold and leaves all of it counted. The second found no hold, like the capture of a lost hold, and was counted. The simulation's model had copied that rule.

**Fix.** The builder of the substitutes remembers the holds that it has ended, and from format 6 on marks their later captures. The mark is in the substitute, because a replica may start from a snapshot between two of them.

Releasing the hold and counting each capture was rejected: it would move a hold of yesterday into today's sum.

**Cost.** None. **Test:** `TestRecoveredCapturesCountTheirHoldOnce`, which also pins the rule of format 5.
