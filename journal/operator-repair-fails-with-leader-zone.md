# `backup --repair` could not rewrite a chunk once a leader zone was set

**Found by** an independent test of the operator's tools.

**Symptom.** After `set-leader-zone`, the repair of a lost chunk in a history location ended with "is missing". Each attempt wrote an
object of the same size under another hash.

**Cause.** Only the cluster writes that location's manifests, so a repair must reproduce the very bytes that an object's name promises.
A block may carry the configuration, whose map of leader zones was encoded in random order.

**Fix.** The encoding is deterministic. Readers are unaffected, so it needs no cluster version. My first fix passed its unit test and still failed the
finder's script: the API had a second copy of the encoder. It now uses the uploader's.

**Still open.** A chunk that an earlier release encoded differently cannot be reproduced. That needs the uploader to list a replacement
in a new manifest, which was not tried. A new backup in another location does copy those blocks while the nodes hold them.

**Tests.** `TestRepairRewritesAChunkWithLeaderZones`, and `TestKnownBugRepairCannotRewriteAnEarlierEncoding` for the rest.
