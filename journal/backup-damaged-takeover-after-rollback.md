# A damaged takeover of a rolled-back location did not fence

**Found by** a review of the limits of [an earlier fix](backup-rollback-hides-takeover.md).

**How it showed.** In a simulation, a stopped cluster's location lost all manifests but the first, and was probed and taken over. The takeover was then truncated. The cluster started, reported the lost
manifests, and went on paying.

**Cause.** The monitor refused a head below the verified number before it asked whether the head may be a takeover. Only an intact takeover was exempt.

**Fix.** A damaged successor of a probe fences at any number. It also skips the comparison of the chain hash, which for an expired height needs the very manifest that is lost.

Reading the same code for this kind of mistake found two more ways in which a rollback hid a takeover:

- A damaged takeover with the number of an earlier reclaim was taken for that reclaim.
- A rollback can also lose this cluster's own takeover. The next restore may then draw a *lower* generation, which was taken for an ancestor. Now every owner fences that the chain knows neither as an ancestor nor as a sibling.

**Cost.** A cluster fences itself if its location is rolled back to exactly its own takeover, and that is damaged too. `set-history --reclaim` ends that.

**Tests.** `TestDamagedTakeoverFences`, `TestTakeoverByALowerGenerationFences`, `TestDamagedManifestsAreReplacedOnlyIfTheyHideNoOwner`.
