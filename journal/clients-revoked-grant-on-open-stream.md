# An open stream kept a revoked token's scopes

**Found by** an independent test of the clients. It revoked an admin token and created a `read` token with the same secret. An idle stream
of the old token then forced a debit of 5,000,000.

**Cause.** Each message checked only that some valid token had the stream's hash, and went on with the grant from the stream's start.

**Fix.** A node keeps one `Caller` for as long as a token is unchanged, and a call is valid only while its own `Caller` is the current one.
[Idle streams end too](clients-revoked-open-call-pays.md). The check costs the same lookup as before.

**Test.** `TestOpenStreamDoesNotPassToANewTokenWithTheSameSecret`.
