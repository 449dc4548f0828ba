# The manual's advice for a stream could split a linked group

**Found by** a review of the documented limits.

**Symptom.** The manual said to resend every transfer that has no last receipt. A group's receipts can arrive in two responses. If the
stream broke between them, that advice sent the last member alone, which is an ordinary transfer.

**Cause.** Only `linked` on the preceding member says that the last one belongs to a group, so a node cannot tell.

**Fix.** The manual has one rule for calls and streams: resend in order, and never a part of a group. The SDK always did so.

**Test.** `TestLinkedTransfersAreResentWholeOrNotAtAll` covers that rule in the SDK. No code changed.
