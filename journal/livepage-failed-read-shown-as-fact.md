# The live page showed failed reads as facts

**Found by** an independent test of the live page, in a browser, with one shard's replicas paused.

| Symptom | Cause | Fix |
| --- | --- | --- |
| "No account has the number or unique reference" for an existing one; no warning that a number is another account's reference | A failed `FindAccounts` became "0" | The failure is kept. The page retries, or shows the numbered account with a warning |
| A refunded payment looked unrefunded; a full capture had no amount or payee | An omitted field was hidden like a 0 | "cannot be read now", and the page polls until it can |
| "Payments: 133" for 252 | A shard without a report counted as idle | `GetStatus` omits `activity` unless every shard has reported |
| `"bob "` showed the account of `"bob"` | The input was trimmed | The exact text is tried first, then the trimmed one |
| "Degraded" with every prover stopped | Only waiting blocks made the line red | A red line of its own |
| `urn:uuid:ID` was refused; advice to resend for a payer that does not exist | Neither case was handled | Both are |

**Rejected.** Failing the whole lookup when `FindAccounts` fails would hide a readable account whenever the one shard of that
reference is down. Not trimming at all would fail every paste with a trailing space.

**Cost.** The charts are empty while any shard has no reachable replica. A lookup with surrounding spaces, or of an unknown payment, makes one more call.

**Tests.** `TestDashboardDoesNotShowAFailedReadAsAFact`, whose proxy gives the failed answers so that no timeout has to pass,
`TestDashboardLooksUpInputAsItWasGiven` and `TestActivityIsOmittedIfAShardHasNoReport`.
