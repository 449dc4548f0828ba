# A forced recovery could drop or replace final blocks at the end of the log

**Found by** a review of [what remained](forced-recovery.md#what-remains). An independent test showed the last case on real processes. All but the second need the loss of three orderers and a node, which may have
continued by themselves. The survivors cannot tell that from their having died at once.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| Final payments that a surviving log had were dropped, with exit code 0 | The log is cut before an uncommitted account or epoch | The command lists the omitted heights, blocks and configuration changes, and refuses without `--discard-above` | `TestRecoveryOmitsABlockOfTheSurvivingLogOnlyWithConsent` |
| A survivor that had relayed a final receipt forgot it at a restart | The router kept the height in memory | A reply with a final height above the node's view waits until the position file has that height | `TestRecoveryIsRefused`, "relayed a final receipt" |
| Other blocks were kept at a height that a receipt or a backlog note knew as final | Neither has a chain hash | Such a height needs the same consent, unless a survivor has applied it or the location has its hash | `TestPossiblyFinalEntriesAreDiscardedOnlyWithConsent` |
| A read with the old generation showed other data at the same height | Every kept height counted as shared | The generation records how many of its parent's last heights are unconfirmed. Reads, page tokens and cursors respect that, and so does a restore into that range | `TestHeightOfAKeptUncommittedBlockIsNotConfirmed` |

| Option, considered but not built | Why not |
| --- | --- |
| Never cut | The model's case `without-truncation` issues an account ID twice |
| Relay a receipt only once the node's own view has it | A node without orderers could then report nothing as final |
| Add the chain hash to receipts and notes | It changes two messages and an object. If the hashes differ, nothing can be kept either, so it would only spare a consent |
| Lower `parent_height` | The location's repair and the restore use it to decide which blocks belong to the history, and the kept ones do |

**Cost.** A lookup or resend whose receipt is ahead of the node's view waits for one fsync, which it shares with the update of the view. A first submission does not, since its final receipt comes from the view. Not benchmarked.
The position file has one more varint in its padding, which the previous release ignores.

**What remains.** The unconfirmed heights are part of the configuration, so a recovery records them only from cluster version 6 on. What only a lost process knew is lost, and no source can list it. An old disk among the surviving orderers
is still not counted as a lost one.
