# A restore lost intact chunks that no intact manifest lists

**Found by** a review of the documented limits.

**How it showed.** With the cluster lost and one bit of the newest manifest flipped, the manual's procedure restored without a final payment whose chunk was intact. A kill between a chunk and its manifest loses the same way.

**Cause.** The restore read only listed chunks, because it has no verified chain hash to search for.

**Fix.** It needs none: a cluster uploads only final blocks. The restore passes damaged manifests, lists the chunks above the last intact one, and takes those that continue the hash chain and that no later generation has left out.
A chunk beyond a gap, or a damaged one, is evidence of a final height, and causes the usual refusal.

| Option | Verdict |
| --- | --- |
| Write a manifest that lists them first | Rejected. A refused or read-only restore must change nothing. The new cluster uploads those blocks again, like those from disks |
| Pass damaged manifests of cluster version 4 too | Rejected. One may be a takeover. After the operator has moved them out, their chunks are found all the same |

**Wrong guess.** Unlisted chunks need not start right above the manifest: an uploader that has lost a race leaves one that overlaps it.

**Cost.** Two or three listings and up to four chunks more for each restore.

**Tests.** `internal/tools/survivors/unlisted_test.go`, and on real processes `TestRestoredClusterContinuesALocationWithDamagedManifests`.
