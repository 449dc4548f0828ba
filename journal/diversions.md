# Diversions: an incoming limit for a credit that cannot fail

A payment is final after its payer's proof, so its payee's shard cannot reject it. That shard credits all of it and moves the excess over an incoming
limit to an overflow account. [The model](wallet-model.md) settled the rules. This entry has their storage. [The manual](../docs/limits.md#diversions) has the API.

## What remains diverted of a payment

A release or a return must not exceed that amount, or it pays out another customer's money.

| Option | Who checks the bound | A request names | Result |
| --- | --- | --- | --- |
| The ID index, like refund totals, as [planned](state-layout.md#where-the-rest-goes) | The leader, and later the audit | The payment's payer, its ID and its payee, which are the index's key | Not built |
| **A record among the holds,** under the key (overflow account, the payment's ID) | The proof | The ID and the recipient | Built |

The record needs no disk read, uses the holds' slot claim and undo, and gives `ListHolds` the list of open diversions. It costs a hold's memory until it is resolved, and
has no expiry. So an account under sanctions adds one record for each payment that it receives. An ID is unique only for one payer, and a split has several payees, so
a key can have several records; `counterparty` then selects one. As with a hold, a proof cannot show that no record matches: replicas and the audit check that.

A refund still needs the diverted amount from the ID index, since it must leave out what the payee has not kept.

## The record in a block

A diversion happens inside the credit, also within a linked group. A `KindOverflow` operation follows the operation, group or segment, and changes nothing: replay requires
that it equals the diversion that it has just made. So statements, the feed, evidence and the ID index treat it as an operation with a position. It has no reference or
external ID, because a segment of 4,096 diverted credits with the longest texts would exceed a response of the feed, and a leader cannot split a segment.

Each record weighs 1, and a leader must reserve that before it knows the result. It reserves twice the weight, and counts the limited payees only if that does not fit.
The first version always doubled, and a test found a block of 8,191 that could not take its last operation. A segment has at most half a block, so it always fits an empty one.

## `available`

A read counts ordered credits that the shard has not consumed. `Projection` applies them in order to the account, under the rules and the time of the shard's last block. The
model uses the ordering time of the first segment, which the inbox does not store. An earlier time can only show less, so what a read shows can be spent, unless a lower limit
intervenes. The leader uses the same projection for [`asOfHeight`](../docs/api.md#rejections), so a rejection that needs an unordered profile or diversion waits for its block.

A forced credit passes the limits by a tagged field. One from a block of format 4 has none, so it is diverted if a limit is set before it is consumed.

## Checks and mistakes

`TestShardAgreesWithTheWalletModel` runs 100 seeds of 120 inputs on a shard and on `model/wallet`, proves each block, and compares results, balances, sums and `available`. It found no difference.

`ListHolds` of an overflow account was always empty when this landed: the store returned early for an account without held money. The manual's recipe ran that command and
did not check its output. A review found it. The simulation's releases also never succeeded at first, since it chose recent payments, whose payees had no room.

A test from outside found three more mistakes, each in a combination that the model leaves out:

- **A refund of a diverted credit that is not refundable failed the audit for ever.** The store gave no totals for it, the leader's unordered blocks gave the diverted amount, and so did the audit.
  A release in between would also have made that amount negative. All three now omit it.
- **Money was stuck for a closed account under sanctions,** since a release needs room and a closed account took no change of limits. It now takes a change of its incoming limits.
  Ignoring them after a closure would let a race with that closure pass a limit.
- The payee's evidence of a release was refused, because its counterparty is in the field of a hold's payee.

The history checker once reported a wrong `payment_not_found` for the capped account, and its record was lost. The checker was at fault: that workload was the first to refund payments that
were not final, and the checker required a refund to see every payment below its own height. To confirm that, a run of 40 s sent such refunds far more often. It had 19 of these rejections. In each the payment came
from another shard and was ordered above the `asOfHeight`, which was at least the height known before the call.

In a browser, the live page said of a release or a return that no money had moved, and linked a release to the wrong payer. A payment's own view still does not show its diversion; the payee's does.

## A rejected closure whose cause no read showed

A random simulation found an account that owed 14 and had an unconsumed credit of 14, which its daily limit would divert. Its closure was rightly rejected, and the leader checked that against the ordered state with the
diversion projected. But a read projects it only into `available`, which stops at 0, so at the rejection's `asOfHeight` the account looked empty. A closure is now checked against the whole credit, as a read shows it, and so
waits until the diversion is ordered. Showing the excess in the API would also have worked, with a field that only this case needs. `TestRejectedClosureWaitsForTheDiversionOfItsRepayment` fails without the change.
