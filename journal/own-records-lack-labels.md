# The ledger's own records lacked their payment's labels

**Found by** two independent tests that reconciled orders.

- A search by `externalId` showed a rejected linked payment as paid: it found `escrow -200`, and not `return_escrow +200`. With both payers on one shard the sum was 0, so the answer depended on placement.
- `pollard_entries ... WHERE external_id` summed 1,000 for a payment of which 700 were diverted. The statement summed 300.

**Cause.** A diversion and an escrow's return were recorded without text. The statement made up for that in one case, the payee's diversion, by searching the same block. The feed, the index and the overflow account's statement did not.

**Fix.** From block format 6 on, both records inherit the code and the external ID of the credit or the member that causes them, and a return also its reference. Every reader then shows the same, with no code of its own.
A prover has that credit or member in the same body, so the proof covers the labels.

| Option | Verdict |
| --- | --- |
| Inherit at execution | Chosen. Earlier blocks keep their answers, so no event that a sink has stored changes |
| Add the labels in each reader | It would correct earlier blocks too. But the payer's shard sees only the return's credit, which has no text, and no index would list it |
| A join in `pollard_entries` | It corrects one sink, and neither Kafka nor the feed |

**Size.** A feed response holds whole blocks within 4 MiB. A remote member now reserves the event weight of its return. A diversion with the longest external ID stays below two expiries' events, which is what its credit and it may replace.
With a reference of 512 bytes it would not, and a segment of 4,096 credits is consumed whole. So a diversion has no reference.

**Still open,** with expected failures: a search by reference misses a diversion; a release or return of a diversion has only the labels that its caller gives it; and the return of a *cancelled or expired* escrow has none,
since its coordinator then knows only the key and the amount. The last two need the text as an input from the ID index, as a refund has it.

**Tests.** `TestSearchesSumToWhatAnOrderHasMoved`, and the models of the simulation and of `ledgertest`, which expect the labels on every such record.
