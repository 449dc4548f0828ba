# A command that timed out said "context canceled"

**Found by** a run of `account load-references` on a loaded machine, once. Only that message is known of it, so the match below is by the message alone.

**Symptom.** With every node paused for 7 s and `--timeout 5s`, the command ended with `context deadline exceeded: ENDPOINT: canceled: context canceled`.
Ten pauses of 0.6 s, and none, both loaded all 100,000 references.

**Cause.** The SDK cancels its attempt on a node that it leaves. If no later attempt ran before the deadline, it reported that cancellation, and not why it had left the node.

**Wrong guess.** That one batch's failure cancels the others and hides its own error. The command returns the first error.

**Fix.** Such an attempt has the code `unavailable` and the node's failure, as a submission's already had. The command can be repeated, as before.

**Test.** `TestCallNamesWhyItLeftANode`.
