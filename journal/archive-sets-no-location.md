# `archive` set no location if no block was old enough

**Found by** an independent test of the operator's tools.

**How it showed.** The manual's `archive --older-than 90d` exited 0 on a younger cluster, which stayed without a continuous backup. Once, the command also failed because the cluster's own expiry had passed its height meanwhile.

**Cause.** It returned at height 0, before it set the location, and it took every refusal of the height for a failure.

**Fix.** It sets the location first. The retention then exceeds the age of the first block, so nothing expires at once. A height that the expiry has passed, or that is archived and lost, counts as done.
Saying in the output that no location was set would have left the disks filling.

**Tests.** `TestArchiveSetsTheLocationAlthoughNoBlockIsOldEnough` and `TestArchiveSucceedsIfTheExpiryOvertakesIt`.
