# A creation that was refused had reserved its reference

**Found by** an independent check of recorded calls against the promises.

**Symptom.** Of 20 unique creations by a token with a rate limit of 20, 18 or 19 were refused as `rate_limited`. Their references were
reserved for ever: `LoadReferences` could not use them, and a creation on another shard got the old shard.

**Cause.** The reservation and the creation each passed admission, and the second step's refusal was returned unchanged.

**Fix.** An element is admitted once, before its reservation. If this call's reservation may take effect, any later refusal becomes
`STATUS_UNKNOWN`, and the resend completes the creation. A read that fails between the steps no longer fails the call with a code that
means "no effect"; `LoadReferences` answers `unavailable` for every error after its first submission.

**Cost.** A caller sees one `STATUS_UNKNOWN` before the reason of a shard's refusal.

**Tests.** `TestRateLimitCountsAUniqueCreationOnce`, `TestRefusalAfterAReservationIsUnknown`.
