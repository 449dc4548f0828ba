# The feed had one event for each kept credit of a split

**Found by** a check of the feed after lost blocks, and at first only documented. A consumer that deduplicates by payer and ID dropped money.

**Cause.** A substitute has one operation for each surviving credit, and the feed showed each.

**Fix.** The feed merges the operations of one key into the first, before it filters. That also covers stored substitutes. Merging them in the substitute was rejected, because it would reorder the credits of the outbox, which the receivers have consumed.

**Cost.** None for other blocks. **Test:** `TestRecoveredSplitIsOneEvent`.
