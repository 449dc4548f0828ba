# A merchant's feed without the rejected captures of its holds

**Found by** an independent test of the wallet rules. A capture that was rejected as `account_frozen` or `exceeds_hold` was missing from the
payee's feed with `includeRejected`, and had no reference in the payer's.

**Cause.** A capture does not name its payee. The block recorded the hold's payee and reference only once the capture had succeeded.

**Fix.** From block format 4 on, each rejected capture or void whose hold is open records the hold's payee and amount, and a capture its
reference. That includes an expired capture and a linked one that never ran. Evidence of such a rejection therefore names its payee too.

A lookup by the feed would also cover older blocks, but would make the feed read a shard, or the location, for each such rejection.

**Cost.** It takes effect with `finish-upgrade`. Earlier rejections stay as they were recorded.

**Test.** `TestRejectedCaptureRecordsItsHold`, which also pins format 3.
