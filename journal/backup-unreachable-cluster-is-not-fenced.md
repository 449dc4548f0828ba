# A cluster that reaches neither its location nor the restoring host is not fenced

**Found by** a review of the documented limits. It keeps paying beside the restored cluster. **No fix keeps the other promises.**

## Proof

Two things are promised: payments continue while the location is down, for any time, and a destroyed cluster can be restored from its location alone.

1. In run A, the location is down from time t, and nobody restores. The cluster must go on paying.
2. In run B, the cluster is destroyed at t. A restore must succeed after some finite time d, and the new cluster pay.
3. In run C, the cluster and its clients are cut off from the location and the restoring host at t, and the restore starts as in B.

The old cluster receives the same messages in C as in A, so it pays after t + d. The restore receives the same in C as in B, so the new cluster pays after t + d. No
protocol between these parties avoids that, with or without exact clocks.

| Option, considered but not built | Why not |
| --- | --- |
| A lease in the location, which a restore waits out | It gives up run A: every outage of the location beyond the lease stops all payments. A lease of a day makes that rare, and every restore take a day |
| A restore needs the consent of a majority of the old orderers | It gives up run B, the case that backups exist for |
| A third party as the witness | The same proof applies to a cluster that is cut off from it too |
| Clients carry the newest generation to the old cluster | It fences only if one client reaches both. In run C none does, and a restored cluster shares no token or certificate with the old one |
| `restore` asks the operator to confirm | Nothing can check the answer. Stopping the old cluster is already the first documented step |

What can be known is used: the probe, the takeover, and [the check of the old API addresses](backup-live-cluster-misses-probe.md). The old cluster fences itself as soon as it reads the location again.

**Test.** `TestKnownBugClusterThatCannotReadItsLocationIsNotFenced` is an expected failure. It is run C, and `TestFailingLocationStopsNoPaymentAndExpiresNothing` is run A.

**From cluster version 5 on,** [the seal](seal.md) replaces this fence, and its tests replace the expected failures.
