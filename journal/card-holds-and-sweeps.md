# Card holds and sweeps

## Problem

A wallet operator who tried the ledger could not raise an authorization or clear it in two parts. A freeze between the authorization and its clearing rejected a payment that the
wallet had already guaranteed. To empty an account they read its balance and paid that, which failed 10 times of 10 beside a concurrent debit.

## What a sweep may pay

The obvious rule, `min(amount, available)` on the leader's tentative state, has the fault that [rejections had](rejection-misses-concurrent-credit.md). An account has 100. A debit of 80 is
executed, a credit of 50 from another shard is ordered, and then the debit. Reads show 100, 150 and 70. A sweep that ran between them takes 20, which no height has shown, and its ID has ended.

| Option | Result |
| --- | --- |
| The tentative state alone | Misses a credit that was final before the request, if the leader has not consumed it |
| Confirm the height and consume the inbox first | Has that credit, and still pays the 20 above |
| Wait until the payer has no unordered debit | Right, but the leader has no index of debits by payer, and the credits ordered meanwhile still need a height |
| **Compare with the ordered state, as a rejection does** | A sweep with a shortfall runs once the payer's tentative balance, less debts and holds, is at least the ordered one. It records that height. Until then it locks its payer |

A sweep that can pay its whole amount needs no confirmation. A rejection only needs the ordered balance to be too small, but a sweep needs the tentative one to have caught up with it. A merchant
with a credit at every height could keep it behind for ever, so the call keeps its last sample, and the sweep runs once it has caught up with that.

In a linked group the comparison is of the payer before the group. Running the whole group on the ordered state would also cover an earlier member that voids a hold with an unordered capture, but
gives no sample that stays valid. The price of the rule is one round of finality for each sweep that follows a debit of its payer, including another sweep.

| Question | Choice | Why not the other |
| --- | --- | --- |
| Nothing is available | Final, with amount 0 | A rejection is the failure beside a concurrent debit that the feature should remove |
| An overdraft | Not used | "Empty this account" would take it to the bottom of its overdraft. `available` already has a meaning in the API |
| A debit limit below what is available | A rejection | A smaller payment would look like an empty account |
| The feed's `amount` | What was paid | Every consumer sums that field. With the requested amount, one that does not know `upTo` would be wrong |
| The block's field | The shortfall | The paid amount can be 0, which a tagged field cannot tell from absence |
| A remote member of a group | Refused | An escrow of 0 cannot exist, and the payout would need the amount from the other shard |

## Holds

[The model](wallet-model.md) had the rule for a hold that grows over midnight: it keeps only what it has counted in the newest period. The record stores the opposite, the part that each counter lacks. That is 0 unless
the hold has grown, so no existing record or hash changes.

The model had a mistake that its scenarios did not reach. It did not lower the counted amount in a capture. A hold of 5 is captured for 3, grows by 4 while its profile has no limit, and is voided: that released 5 from a sum of which
3 were spent. The model now bounds the counted amount by what the hold reserves.

- An adjustment's amount is what stays reserved. A total with the earlier captures would need a further word in the record, and could not be compared with `ListHolds`.
- An adjustment takes no `expiresAt`. For a capture that is the request's own expiry, while a caller would expect it to extend the hold.
- A forced capture passes only the freeze. A card processor may force every clearing, and a credit that is exempt from limits would then pass the sanctions on a merchant.
- The ID index lists only a hold's ending under its key. With every change there, each lookup of a hold, and each capture that inherits its text, would read all earlier changes. So a lookup cannot tell what a hold reserves now,
  and the live page no longer shows what a capture has released. Captures that leave the hold open are terms of the search instead.
- An increase for a payee that has been closed is refused, as a new hold is. Captures still reach it.

## Cost

`BenchmarkBlock` with 625,000 accounts and 1,500 plain transfers, on one core of an idle AMD EPYC, six alternating runs each: a block took 6.13 ms before and 6.14 ms after (medians; 5.95 to 8.15, and 5.94 to 6.68).
Its execution alone rose from 369 to 379 ns a transfer. On a busy machine, 30 pairs differed by −3% in their minima and by +3% in their medians, which decided nothing.

With 0.2 s proofs, a sweep of an account with 20 debits and 40 credits a second took 0.5 to 0.8 s, and each of eight concurrent ones 2 to 4 s.
