# `token create` created its token again after that was revoked

**Found by** an independent test of the [fix for late creations](late-creation-restores-token.md). A proxy lost the response to `token create`, and the token
was revoked before the retry. The command then created it again with another secret.

**Cause.** The command answered every `failed_precondition` with a new secret. That code is also the refusal of a revoked secret, which can only be the command's own.

**Fix.** It generates a second secret only if the name was revoked before cluster version 4. Otherwise it fails, and the token stays revoked. There is no cost.

**What remains.** By the code, the command still creates a second token if both the revocation and `finish-upgrade` fall between its lost response and its retry.

**Test.** `TestRepeatedCreationGeneratesNoSecondSecretAfterItsRevocation`.
