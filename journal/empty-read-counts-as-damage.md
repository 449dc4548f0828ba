# An empty read of a copied log counts as damage

**Found** by seed 1279 of `TestSeedsWithLosses`, the one failure among 300 new seeds. A shard that had lost its majority never recovered: every copy of the last store failed to open with `read 00000002.log: EOF`. No answer was wrong.

**Cause.** A power loss had torn the first record after the replay position, so the segment was sealed exactly there. The source's file kept the torn bytes, and a copy ended at that position. `Open` then read the segment's rest, which is no bytes.
`io.ReaderAt` may return `io.EOF` for that, and the in-memory file system does. `os.File` returns no error, so a real disk should not have shown it. `disk.ReadAt` already skipped empty reads, and the log's reader did not.

**Fix.** It skips them too. The seed passes. On the commit before the speed changes it passes without the fix, since its schedule differs.

**Test:** `TestEmptyReadAtTheEndOfASealedSegmentIsNoDamage`.
