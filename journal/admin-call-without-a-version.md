# A delayed admin call without a version undid a later change

**Found by** a review of the README's limits, and shown by an independent test with a proxy.

**Symptom.** A `SetDraining` call without `Pollard-Config-Version` waited in a proxy's socket while its caller gave up. The operator undrained and drained the node. The proxy then delivered the call, which
got HTTP 200 and ended the drain. The same works for a revocation or a setting.

**Cause.** The header was optional. A node could only refuse a call that its *own* pause had delayed ([the earlier fix](late-call-undoes-later-change.md)), since nothing in a call without the header shows its age.
The test of this case had been given a pause of the node, after which it passed, and the case was listed as a limit.

**Fix.** Every change through `AdminService`, `SetHistory` and `SetArchive` needs the header. The refusal is `aborted`, with the current version in the response, so a caller needs one rule for a missing and for a stale version.
It needs no cluster version: the commands of release 5 already send the header.

- The Go SDK retries `aborted`. A program that calls `AdminService` through `Client.Call` without the header would have waited a minute for its error, so that one refusal is permanent.
- The TypeScript transport does the exchange itself, so its callers need no change.
- OpenAPI declares the header as required, and `Pollard-Replay` on each submission. It had declared neither, and allowed a fractional `Connect-Timeout-Ms`, which nodes refuse.

**Options that were rejected.**

| Option | Why not |
| --- | --- |
| `failed_precondition` for a missing header | It fails fast in every client, but a caller then needs two rules for one exchange |
| Require it of `SetLimitProfile` and `SetUtcOffset` too | They have IDs. Like a payment, one is resent until it has an outcome, and a late copy then finds its ID |
| Delete the pause detector | It is still all that stops an abandoned first attempt of those two calls on a paused node. Its tests now use `SetUtcOffset` |

**Cost.** A hand-written admin call takes two round trips instead of one.

**Tests.** `TestLateCallWithoutTheHeaderUndoesNoLaterChange` has its original case again, without a pause. `TestNodeRefusesALateCallOnlyAfterACallOfItsTarget` checks a real node, and the wallet's limit test delivers both exempt calls late.
