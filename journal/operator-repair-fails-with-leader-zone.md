# `backup --repair` could not rewrite a chunk once a leader zone was set

**Found by** an independent test of the operator's tools.

**Symptom.** After `set-leader-zone`, the repair of a lost chunk in a history location ended with "is missing". Each attempt wrote an
object of the same size under another hash.

**Cause.** Only the cluster writes that location's manifests, so a repair must reproduce the very bytes that an object's name promises.
A block may carry the configuration, whose map of leader zones was encoded in random order.

**Fix.** The encoding is deterministic. Readers are unaffected, so it needs no cluster version. My first fix passed its unit test and still failed the
finder's script: the API had a second copy of the encoder. It now uses the uploader's.

**An earlier release's chunk** still could not be reproduced: its order was random, and 64 zones have too many orders to try. The repair now lists the new chunk in a manifest of its own. A plain commit
would always lose against an uploader that writes each second, so it adds the chunks that have arrived meanwhile and repeats only that last step. It never follows a probe or a takeover.
Expiry and cold reads use the new chunk from the next read-back, which [the repair makes due](operator-move-to-repaired-copy.md).

**Tests.** `TestRepairRewritesAChunkWithLeaderZones`, `TestRepairReplacesAChunkOfAnEarlierEncoding`, `TestReplacementsKeepTheBlocksOfAConcurrentUpload`.
