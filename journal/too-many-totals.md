# `GetTotals` reported a permanent refusal as a temporary one

**Found by** an independent test of the limits.

**Symptom.** With more than 65,536 pairs of an asset and a code, `GetTotals` failed with `resource_exhausted`. The manual says to retry that code, so the SDK and `pollard totals` repeated a scan of every shard until their timeout.

**Cause.** The code was chosen by its name. Everywhere else it means a limit that passes, and this one never does.

**Fix.** The code is `invalid_argument`, as for every other request that is too large: the caller must select an asset. Keeping the code and matching its text in the SDKs was rejected, since other callers would still retry.
No other handler returns `resource_exhausted` for a permanent condition. The cost is that a caller who matched the old code must match the new one.

**Test.** `TestTooManyTotalsIsAPermanentError`.
