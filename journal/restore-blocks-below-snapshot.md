# A restore dropped blocks below its snapshot that the disks still had

**Found by** an independent test of the operator's tools.

**How it showed.** The location lost a chunk that had not expired. `cluster seal` said that it "has every block", and `restore` exited 0 with all eight disks. Once the old cluster was deleted, the payment was `STATUS_UNKNOWN` for good.

**Cause.** A restore makes everything below its snapshot cold without reading it, which an expiry never does. The seal's sentence rested on the uploaded height alone.

**Fix.** A writable restore reads the chunks from the old cold height to the snapshot. On damage it starts from an earlier snapshot and takes the blocks from the disks. If they lack them, it refuses until a repair has rewritten them or listed them as lost.
`seal` checks that every chunk exists with its size, and says so if it cannot read the location.

| Option | Verdict |
| --- | --- |
| Check only presence in the restore | Rejected. A flipped bit loses the same history |
| Read the content in `seal` too | Rejected. Payments are stopped, and the restore reads the same bytes |
| Read the expired chunks too | Rejected. No other copy exists, so the restore cannot lose them |
| Offer `--discard-above` for such a gap | Rejected. It would revert every later balance to save one chunk of history |

**Cost.** A restore reads up to one local retention of chunks more, with up to 64 requests at a time. I did not measure that at the peak, where a retention of days is terabytes: a shorter retention shortens the restore.

**Tests.** `TestRestoreRefusesAnUnrecordedLossBelowItsSnapshot`, and on real processes `TestSealAndRestoreNoticeAChunkThatIsMissingBelowTheSnapshot`.
