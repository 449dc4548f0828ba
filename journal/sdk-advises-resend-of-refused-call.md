# The Go SDK advised the resend of a refused or unsent call

**Found by** an independent test that ran a wallet from the manual.

**Symptom.** On a sealed cluster, the commands printed `unknown ... may still take effect` for a first attempt, where the manual says "no effect" and the TypeScript SDK says `REFUSED`.
`pollard submit` of 8,193 transfers sent nothing, and advised to "resend the same id".

**Cause.** The Go SDK took only `resource_exhausted` for a refusal, and ended the submission as unknown after every other error. One sentence of advice served every refusal.

**Fix.** It follows [the shared table](replay-told-of-no-effect.md). A refused call gives each operation `StatusRefused` with the code as its reason, unless an earlier attempt left it in doubt. `Wait` still returns the error.
Only a temporary refusal advises a resend, and an oversized batch says to split it.

A stream is stricter. A node ends it with `unauthenticated` while transfers are open, so that code proves nothing there. `failed_precondition` follows the last receipt of all admitted transfers, and `permission_denied` precedes the first.

**Rejected.** Ending the whole submission at the first refusal: its attempts at other nodes would stay unknown, although each is about to get its own answer.

**Tests.** `TestGoSDKFollowsTheResendRules`, `TestGoSDKRefusesTheTransfersOfAFailedStreamOnlyIfTheyHadNoEffect` and `TestGoSDKAdvisesNoResendOfWhatItNeverSent`.
