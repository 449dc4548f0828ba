# An invalid linked group left its remote payer's money in escrow

**Found by** an independent test of the clients. A group of an overflow return and a remote transfer of 900,000 was refused as `invalid`, and the 900,000 stayed in escrow for a minute.

**Cause.** The gateway validated each member before it set the member's link, so the rule that a return cannot be linked failed only on the deciding shard, after the escrow.

**Fix.** The gateway validates each member again with its link, which also gives the refusal a message that names the field. The same mistake was in the check for a NUL in a reference, which only shards made: the escrows
were funded and then returned. A shard needs that check for resends from before cluster version 5, and no such group has a remote member, so the gateway now makes it for those.

**Rejected.** A list of the linkable kinds in `ValidateGroup` would miss the next rule that depends on the link.

**Cost.** A second validation of each linked transfer. It was not measured.

**Test.** `TestGroupWithAMemberThatIsInvalidOnlyInItReachesNoShard`.
