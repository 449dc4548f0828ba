# A rejection showed a closure that a leader had not seen

**Found by** an independent test of the wallet rules.

**Symptom.** The leader of one shard was cut off from the orderers. An account of another shard was closed with `WAIT_ACCEPTED`, and a payment from it was rejected as `account_closed`.
A payment of 700 that was sent to it afterwards, from the first shard, became final.

**Cause.** Only the closure's own receipt and the reads of the account [waited for every leader](read-shows-unconfirmed-closure.md). A failure that names the closure shows the same fact.

**Fix.** `Receipt.GetClosedAccount` names the account in each such failure: a closed payer, an excess repayment, a linked member's closed payee, and the refusal of a closed payee.
Submissions, streams, lookups and the feed hold those back until the closure is confirmed. A receipt becomes unknown at the deadline. The other receipts of a stream's batch do not wait.

| Rejected | Why |
| --- | --- |
| Wait for the rejection's height, as a closure's receipt does | Each rejection has a new height. With one silent leader, every payment from an account that was closed a year ago would wait 11 s |
| Limit the promise to the closure's own receipt | An operator who repeats an unknown closure under a new ID gets only the rejection |

**Cost.** For 11 s after a closure, the first such failure on each node waits for a lookup at every leader. Other receipts cost one comparison.

**Tests.** `TestFailureShowsAClosureOnlyOnceEveryLeaderHasSeenIt` and `TestFeedWithholdsARejectionUntilItsClosureIsConfirmed`.
The history checker requires that no transfer arrives which was first sent after any response had shown its payee's closure, and finds the planted bug `RejectionShowsClosureEarly`.
