# A token without a payer's scope could cancel or complete another's group

**Found by** a review of the known limits, and the second half by an independent test of the clients. A token without `treasury` resent a group whose escrow was open.
If the treasury account was the first payer, the resend was refused and the group was rejected for its owner too. If it was the remote payer, the resend paid it.

**Cause.** A coordinator returned the escrows after any permanent refusal, also one that concerned only the caller. A payer's shard answered a resend with its escrow without checking the scope, and the coordinator took that for permission.
Even a first attempt by such a token moved the other payers' money into escrow and back, and ended their IDs.

**Fix.** A payer's shard checks the scope of every request that finds an escrow. Neither a coordinator nor a node ends a group because of such a denial, unless a member has ended already.
That alone would leave a first attempt's escrows open for a minute. So before it funds any, the node reads whether the payers are treasury accounts, which never changes, and refuses the group itself.
It looks the IDs of a denied group up first, so the resend of a group that has ended still gets its outcomes.

| Option | Verdict |
| --- | --- |
| Return only the escrows that this call has funded | A duplicate's pending receipt looks like a new one, so a resend during the owner's call would still cancel the group |
| A forward that only checks a group | A new peer message, so the fix would wait for the next cluster version |
| Only the node's read | The first plan. A caller can skip the read with a timeout below 100 ms, so the shards must hold by themselves |

**Cost.** A call with a group across shards starts after one read of each payer's shard, unless its token has both `transfer` and `treasury`. A shard that does not answer delays the call by 0.5 s at most, and the shards then decide.
In that case a denied first attempt can leave escrows open until their deadline. The latency was not measured.

**Changed tests.** The simulation's model let any caller complete a group, and no longer does. `TestOpenEscrowIsPaidByAResendOrReturnedByACancellation` failed after the new read had shifted its random draws:
a random follow-up resent the group that the test leaves open. It now stops those follow-ups.

**Tests.** `TestGroupThatIsDeniedToItsCallerHasNoEffect`, `TestGroupThatIsDeniedToItsCallerKeepsItsEscrows`, `TestCancellationOrResendOfAnEscrowNeedsTheScopeOfItsPayer`, `TestRemoteMemberThatOnlyItsShardDeniesDoesNotFailItsGroup`.
