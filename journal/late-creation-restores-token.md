# A late `CreateToken` call made a revoked token valid again

**Found by** an independent test of tokens. A frozen node held an abandoned creation, whose caller had repeated it on another node. After the token's
revocation the node resumed and ran the call, and the token paid again.

**Cause.** `secretHash` made the creation idempotent only while the token existed. A call's timeout starts when a node reads it, so it bounds no such delay.

**Fix.** A revocation records a digest of the token's name and hash, and a creation with that digest is refused. It needs cluster version 4.

**Rejected.** Refusing the hash under any name, which would stop operators from narrowing a token under a new name without changing its secret. A configuration
version in each request, which every API client would have to supply.

**Cost.** 19 bytes of configuration for each of the last 256 revocations. A revoked name needs a new secret.

**What remains.** Any other change whose call was abandoned can also take effect later, as the API says of `unavailable`, unless it [names a version](late-call-undoes-later-change.md). None of them grants a caller's authority:
a registration is refused by the [certificate's bound](registration-undoes-revocation.md).

**Test.** `TestLateCreationDoesNotRestoreARevokedToken`.

## Tokens that version 3 revoked

Version 3 keeps only a revoked token's name, so a late creation of that token looked like a rotation under the same name. The first fix left that open, on the
wrong guess that it could only forbid all such rotations.

**Fix.** `finish-upgrade` records those names. A creation of one with a `secretHash` is refused unless it sets `isNewSecret`. Version 3 refuses that flag, so no copy of an
old call has it. `pollard token create` answers the refusal with another secret and the flag.

**Rejected.** A bound on the call's age, or on that of its connection: a paused proxy can hold a call for any time, and then opens a new connection.

**Cost.** For these names only, the previous release's `token create` is refused after `finish-upgrade`, as is a program that sends `secretHash` without the flag.

**Tests.** `TestLateCreationDoesNotRestoreATokenRevokedInVersion3`.
