# `verify` printed amount 0 and payee 0 for a capture

**Found by** an independent test of the wallet operations.

**Symptom.** For a merchant's evidence of a full capture of 500, `pollard verify` printed `to 0` and `amount 0`, and exited 0.
Only `payments` had the truth. A partial capture printed `to 0`, and a void both zeros.

**Cause.** The command printed the request's fields. A capture takes its payee, and by default its amount, from its hold. The
evidence had both, and the feed already filled them in, with logic of its own.

**Fix.** `Operation.GetResolvedPayment` is that logic, for the feed and for `verify`. A capture with credits keeps its own fields,
since a payee's view of it must not name the hold's payee. No format changes, and old evidence prints correctly too.

The release fixtures had recorded `"to": 0` as the expected answer, so the compatibility test was guarding the bug. It now expects
the hold's payee there.

**Test.** `TestEvidenceOfAHoldEndingShowsOnlyVerifiedAndCompleteFacts`.
