# A restore that lost its last response had fenced the old cluster, and failed

**Found by** a review of the limits of [an earlier fix](operator-interrupted-restore-fences.md).

**How it showed.** In a unit test, the takeover was stored and its request failed. The restore deleted the new cluster, so neither could pay.

**Cause.** It made one attempt, and did not look whether the manifest was its own.

**Fix.** It repeats the same manifest, with the same nonce, six times in 15 s. Finding those bytes is a success. An interruption leaves this step 10 s to finish. A directory is now also synced when the
object exists already, since the first attempt may have failed before that.

**Cost and limits.** A failing restore takes 15 s longer. If the location stays silent, or the host fails between the takeover and `cluster.json`, the old cluster may still be fenced
with no new one. No protocol makes two writes on different machines atomic, and the other order could leave both paying. The error says so, and repeating the restore completes it.

**Tests.** `TestRestoreThatLosesItsLastResponseSucceeds`, `TestTakeoverOutlastsAShortOutageAndAnInterruption`.
