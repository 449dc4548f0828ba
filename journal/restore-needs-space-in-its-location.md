# A restore fails if its location is full

**Found by** a review of [the fix](backup-restore-drops-location.md) that stopped taking every failed write for write protection. It was open on purpose until a restore had to [assert the old cluster's end](seal.md): see the last paragraph.

**Cause.** A restore writes a probe and a takeover, a few kilobytes each.

**Proof that no fix keeps the other promises.** Take a location that refuses every write, and two runs. In the first the old cluster is gone. In the second it runs and reads the location, but
the restoring host cannot reach it.

1. The restore gets the same answers in both, since the old cluster cannot write either. If it succeeds in the first, it succeeds in the second.
2. In the second, the old cluster reads the same location as if there had been no restore. Payments must continue while a location is full, so it keeps paying.
3. So both clusters spend the same money, although the old one can read its location, which is the condition under which it must be fenced.

A lease would end step 2 only by stopping all payments whenever the location is full. Only the operator can tell the runs apart, and a restore from a copy is that statement.

| Option, considered but not built | Why not |
| --- | --- |
| With `--generation`, treat a full location as write-protected | The flag is also the advice against [a repeated generation](separate-locations-issue-one-generation.md), so it is no consent to skip the fencing. The old cluster can read a full location, and would find no takeover there. A refusal would become two clusters that spend the same money. A live cluster's upload also lags on a full location, so the restore would silently lack its newest payments |
| A reserve file that the restore deletes | The old cluster's next chunk or another user of the file system takes the space first. A bucket's key need not be able to delete |
| An empty file or a rename as the takeover | It needs an inode or a directory block, which a full file system or a quota may refuse too. A bucket has no rename, and the previous release would not fence itself |
| Write the takeover later, from the restored cluster | Both clusters pay until then |

The error of a full directory now names both ways out: free some space, or stop the old cluster and restore from a copy. Nothing is fenced by the failed attempt.

**Since the seal,** `--replaces-generation` is the operator's statement that the proof asks for. With that flag and `--generation`, a full location therefore counts as a write-protected one. A sealed
location still needs space, since only its successor object keeps a second restore from it. The check of conditional writes can pass on a full location, which already has its object, so the restore writes one more.

**Test.** `TestRestoreFromAFullLocationNeedsAnExplicitGeneration`.
