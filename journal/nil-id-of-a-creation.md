# An unanswered creation advised a resend with the nil ID

**Found by** an independent test of the commands, with a paused prover.

**Symptom.** After a timeout, `account create --reference` printed `id=00000000-…` and "resend the same id". No node accepts that ID, and another one makes a different request, which can create a second account.
The TypeScript SDK gave the same advice with an empty ID.

**Cause.** The node derives such a creation's ID, so the SDK has none until a receipt arrives. The receipt's text, its JSON and the advice used the ID regardless.

**Fix.** Both SDKs omit an ID that they do not have, and advise repeating the request unchanged. Deriving the ID in the SDKs was rejected: that of a unique reference depends on its reservation, which only the node knows.

**Tests.** `TestUnansweredCreationNamesNoNilID`, and "an unanswered creation by reference advises no ID" in TypeScript.
