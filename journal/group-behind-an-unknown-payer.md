# A group across shards behind an unknown payer, and the order of its payers

## The group never got an outcome

**Symptom.** A call in which a step had to follow a transfer of an unknown payer answered that step as `unavailable`, in every resend of the whole call. Its remote members stayed `in_escrow`.
Random calls with unknown payers reproduced it in the simulation at once.

**Cause.** The account can still be created, so the refused transfer has no outcome, and the later ones must not run. A shard refuses those for good if it gets them in the same forward. But a group waits for its escrows,
so it came in a later one, and the node may only refuse temporarily: an earlier call may have decided the group.

| Option | Verdict |
| --- | --- |
| The node looks the members up, and refuses them itself | It must then return the escrows too, and repeat the shard's rules for duplicates |
| A forward names the blocked payers | A change of a peer message, for bad input |
| **The node repeats the refused steps together with those that follow them** | Chosen. The shard refuses all for good and returns the escrows, or runs all in order if the account now exists |

A repetition may run an operation, so the node defers its permanent refusals while a step waits. It repeats only once nothing runs, which keeps each payer's order without a graph of the steps.
A remote member that is refused behind an unknown payer now fails its group, as any other permanent refusal does.

**Cost.** One more round trip, only in a call with an unknown payer. The Go SDK starts a new message of its stream for a group across shards, which another submission's bad input could otherwise get rejected.

## The Go SDK reordered a payer's transfers

Two tests had used the refusal to keep an escrow open. Their replacement puts 1,000 groups of two payers before it, which must run one after the other. They were done in four blocks.

The SDK sent each group to the node of its first payer. A remote member's payer could so reach two nodes at once, and a later sweep could take the money of an earlier group.
The first guess was an invalid amount, since 10 such groups had run in order: the new client probably knew only one node then.

All payers that the groups of a submission connect now share one request. Sending the whole submission to one node would have added a hop for the unrelated payers. The TypeScript SDK never splits a call.

**Tests.** `TestCallsWithUnknownPayersGetOutcomes`, `TestTransfersOfLinkedPayersShareOneRequest` and `TestGroupAcrossShardsFollowsNoOtherSubmissionInItsRequest` fail without their fixes.
