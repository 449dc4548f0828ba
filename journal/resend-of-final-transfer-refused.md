# The resend of a final transfer can be refused

**Found by** a review of this journal. Above its token's rate limit, the resend of a final transfer gets `STATUS_REFUSED` with `rate_limited`. It was listed as a wrong answer, and is none: the refusal says nothing about the ID, and an isolated node cannot know more.

**Cause.** The gateway refuses before it reads anything. As [the API](../docs/api.md) says, a refusal is about this submission, and an earlier one may have had an effect.

**Why the outcome cannot always be given.** A resend is identical to a first submission. Only the shard's index tells them apart, and a node that reaches no replica
cannot read it. A node that can would read once for each request above the limit, so the limit would no longer bound a token's load. Any budget for those reads
brings the refusal back once it is spent.

| Option, considered but not built | Why not |
| --- | --- |
| A cache of recent final receipts | It misses after a restart, after an eviction and on another node, which is where resends go after a fault |
| Charge a lookup to the token's rate of reads | The two rates are promised to be separate, and the refusal returns once both are spent |
| Delay the call instead of refusing it | The queue must be bounded, and then refuses |
| Answer `STATUS_UNKNOWN` | It gives no outcome either, and a first submission would lose the fact that it had no effect. The header `Pollard-Replay: possible` already selects this |

**The documents disagreed.** The concepts, the command manual and the schema said only that a resend returns the first outcome, and the schema also that the other elements of
a batch run after a refusal. They now say what the API page does: a temporary refusal may come first, and it covers that payer's later elements.

**What to do.** Resend the same ID after `retryAfterMs`. Never pay under a new ID because a resend was refused.

**Tests.** What matters is that a resend never gets another outcome. `TestResendAboveTheRateLimitGetsItsOutcomeOrATemporaryRefusal`,
`TestResendThroughAnIsolatedNodeGetsNoOtherOutcome` and `TestResendOfAFinalTransferNeverGetsAnotherOutcome` check that, as the simulation and the history checker do for every resend.
