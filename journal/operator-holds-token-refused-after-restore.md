# Every page token of `ListHolds` was refused after a restore

**Found by** an independent test of the operator's tools. The manual says that a token from a kept height stays valid.

**Cause.** The token had its generation and no height, so a kept one could not be told from a lost one, whose slot may now hold another hold.

**Fix.** From cluster version 4 it also has the page's height. Earlier nodes would refuse that form. Tokens without a height are [still refused](holds-token-of-version-3.md) after a restore.

**Test.** `TestHoldsTokenOutlivesARestoreThatKeepsItsHeight`.
