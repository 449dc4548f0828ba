# `token create` created its token again after that was revoked

**Found by** an independent test of the [fix for late creations](late-creation-restores-token.md). A proxy lost the response to `token create`, and the token
was revoked before the retry. The command then created it again with another secret.

**Cause.** The command answered every `failed_precondition` with a new secret. That code is also the refusal of a revoked secret, which can only be the command's own.

**Fix.** It generates a second secret only if the name was revoked before cluster version 4. Otherwise it fails, and the token stays revoked. There is no cost.

## Across `finish-upgrade`

**Found by** a reading of that fix, and reproduced on the model of a cluster. If both the revocation and `finish-upgrade` fell between the lost response and the retry,
the name counted as revoked in version 3, so the command created a second token.

**Fix.** The command first reads the cluster version, and generates a second secret only if that was 4 already. Otherwise it fails and asks for a repeat.
The version is a response header of `ListTokens`, which is linearizable and needs the same scope.

| Rejected | Why |
| --- | --- |
| Generate a second secret only after a first attempt (built, then removed) | Any temporary error would fail the command for those names, and it cannot count a proxy's retries |
| Read the version with `GetStatus` | The `token` scope does not include it |

**Cost.** One more call for each `token create`.

## Without version 3

The command now sends one secret, always with `isNewSecret`, since no running version refuses that flag. The second secret and the extra call are gone.

**Test.** `TestRetriedCreationDoesNotRestoreItsRevokedToken` replaces the earlier ones.
