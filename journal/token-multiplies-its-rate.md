# A token multiplied its rate limit by creating tokens

**Found by** a review of [an earlier fix](token-creates-stronger-token.md), which had only bounded each new token's own limit. A token with the `token` scope and 100 operations a second could create ten more and send 1,100.

**Fix.** From cluster version 6 on, a token stores the names and limits of its creators, as far as a limit binds them. A call takes from each of those buckets, and the emptiest one decides.
The limits are copied, so they outlast the creator's revocation. Tokens that were created earlier keep their meaning: nothing records who created them.

| Option | Verdict |
| --- | --- |
| Share the buckets of all creators | Chosen. A call of a token without a limit does no more work than before |
| Share only the first creator's bucket | A token of 10 a second under one of 100 could still reach 100 |
| Require that the limits of a token's children sum to at most its own | It also needs the parent in the configuration, still doubles the rate, and refuses creations that work today |
| Let no limited token create tokens | It removes a documented ability |

**The fix caused two bugs,** which an independent test of it found before any release.

- Buckets were found by name, but refilled at the copied rate. After a creator was created again with 5,000 instead of 100 a second, one batch of it blocked its earlier tokens for 39 s. Buckets now belong to a name and a rate, and a refusal names the creators.
- A repeated creation with `secretHash` was compared with the stored token including the creators' limits, so it got `already_exists` after `finish-upgrade`.

**Tests.** `TestTokensShareTheRateOfTheirCreators`, `TestCreatedTokenRecordsTheLimitsOfItsCreators`, `TestSuccessorOfACreatorWithAnotherRateHasItsOwnBuckets` and `TestRepeatedCreationIgnoresTheLimitsOfItsCreators`.
