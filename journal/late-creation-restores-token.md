# A late `CreateToken` call made a revoked token valid again

**Found by** an independent test of tokens. A frozen node held an abandoned creation, whose caller had repeated it on another node. After the token's
revocation the node resumed and ran the call, and the token paid again.

**Cause.** `secretHash` made the creation idempotent only while the token existed. A call's timeout starts when a node reads it, so it bounds no such delay.

**Fix.** A revocation records a digest of the token's name and hash, and a creation with that digest is refused. It needs cluster version 4.

**Rejected.** Refusing the hash under any name, which would stop operators from narrowing a token under a new name without changing its secret. A configuration
version in each request, which every API client would have to supply.

**Cost.** 19 bytes of configuration for each of the last 256 revocations. A revoked name needs a new secret.

**What remains.** Version 3 keeps only a revoked token's name, so a late creation of that token looks like a rotation under the same name. No fix is possible without
forbidding those: `TestLateCreationDoesNotRestoreATokenRevokedInVersion3` is an expected failure. Any other change whose call was abandoned can also take effect later, as the API says of `unavailable`. None of them grants a caller's authority:
a registration is refused by the [certificate's bound](registration-undoes-revocation.md).

**Test.** `TestLateCreationDoesNotRestoreARevokedToken`.
