# A token could create a stronger one

**Found by** an independent test, in which a rate-limited token with the `token` scope created an unlimited one, and took a revoked token's name.

**Cause.** `CreateToken` compared only scopes, payers and expiry. Operations record a token's name, so the new token paid as the revoked one.

**Fix.** A new token's rate limit is at most its creator's, and its name must be new. An admin token without payers or an expiry is exempt: it may be
the last one, and rotates secrets under the same name. The name is now stored at the creation, so a revocation cannot exceed the configuration's size limit.

**What remains.** Each token has its own rate, so a creator can still multiply its rate with several tokens.

**Tests.** `TestTokenCannotCreateOneWithAHigherRateOrARevokedName`, `TestRevocationDoesNotGrowTheConfiguration`.
