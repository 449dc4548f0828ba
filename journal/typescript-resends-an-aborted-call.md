# The TypeScript SDK resent an aborted admin call with a newer version

**Found by** an independent test of [the required configuration version](admin-call-without-a-version.md). No release had it.

**Symptom.** A program gave up on an undrain through a paused node, by its `signal`. The operator drained that node again, the paused node resumed, and the drain was undone.

**Cause.** The abort rejected only the caller's promise. The loop behind it took the late refusal's version, and sent the call again. Its first attempt also had no header, which a node of release 5 runs unprotected.

**Fix.** Each attempt waits within the call's budget and gets only the remaining time. The first one sends `unknown`, as the commands do.

**Test.** "an aborted call is not sent again with a newer configuration version".
