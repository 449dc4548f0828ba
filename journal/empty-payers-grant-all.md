# An empty list of payers granted every account

**Found by** a review of absent values, and shown by an independent test: a token that was created with `"payers": []` paid 500,000 from another account.

**Cause.** Protobuf does not distinguish an empty list from an absent one, and both meant "all". A program that computes a merchant's accounts and finds none so got the widest token that its creator may grant.

**Fix.** `Token.all_payers`. From cluster version 6 on, `CreateToken` needs exactly one of `payers` and `allPayers`. `ListTokens` sets it, so a listed token can be created again as it is. Stored tokens are unchanged.

The requirement waits for version 6 because `token create` of release 5 sends neither, and must work until the operator has upgraded the commands. The new command always sends the field when `--payers` is absent.
That is safe during a rolling upgrade: it uses the binary encoding, in which an earlier node ignores an unknown field, and then grants all payers as asked.

`rateLimit` 0 and a missing expiry keep their meaning. Neither can exceed the creator's rights, and neither is the result of an empty computation.

**Test.** `TestTokenGetsAllPayersOnlyOnRequest`.
