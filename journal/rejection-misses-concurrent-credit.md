# A rejection that misses a concurrent credit

**Cluster version 5 [fixes this](rejections-rest-on-ordered-state.md), with the first of the four designs below.** It was found while [the outside check](outside-check.md) was designed. With a balance of 50, a debit of 50 and then a rejection of 30 execute.
A credit of 100 from another shard is ordered before their block. Readers see 150 and then 100, never less than 30, so the history is not linearizable.

**Cause.** A block is executed a proof time before it gets its height, and other shards' blocks are ordered meanwhile.

| Option | Verdict |
| --- | --- |
| The orderers refuse a block with a rejection if a credit to its shard came first | Not built. A shard that receives a credit during each proof would order no such block |
| A rejection waits until its payer's earlier debits are ordered, if they could have caused it | Built as a prototype, and not kept |
| The same wait, but once for each call, so that any batch takes two rounds | Built as a second prototype. It is still wrong: see below |
| Run the later operations, and record the rejection only once their block is ordered | Not built. If the credit did come, the payment runs after its payer's later ones, which breaks the batch order |
| Discard a block only if a credit reached the rejected payer first | Not built. It drops other payers' accepted transfers, and again for each new credit to a busy account |

The prototype pays the 30. But each such rejection costs the payer one more round of finality, which the leader's 3 s limit on a wait does not cover.
One run each, on a busy machine:

| Batch of one payer | Proof time | Without the wait | With it |
| --- | --- | --- | --- |
| A payment, and one that lacks funds | 200 ms | 0.6 s | 1.2 s |
| 20 such pairs | 200 ms | 0.9 s | 31 of 40 refused as `unavailable` |
| One pair | 3 s | 5.0 s | The second is refused |
| 20 pairs | 3 s | 5.4 s | 39 of 40 refused |

A payer that another token keeps debiting would never get an outcome. And a rejection could still have a greater height than a credit that it missed.

The second prototype passes the test below. But take a batch of a payment that leaves 50, a rejection, a payment of 50 and one of 30. The wait is spent on the first rejection.
With a credit of 100 ordered before the last block, the leader still rejected the 30.

**Every exact design gives up another promise.** Take one payer's batch of a payment, one that lacks funds after it, and a further payment.

1. Whether the second must pay depends on the credits that are ordered before the first: readers see that balance, and the batch order puts the second after it.
2. Until the first is ordered, its leader cannot tell the two cases apart. The credit may not even have been sent.
3. If the second pays, it must precede the third. So a leader that executes the third before the first is ordered has fixed the second's outcome without knowing it.

A design must therefore do one of four things:

| It | Which costs |
| --- | --- |
| Waits before the third, as the first prototype did | One round of finality for each such pair, so 20 pairs with proofs of 3 s cannot end within a call's default 30 s. A longer limit on the wait, or a lock against other tokens, does not change that |
| Guesses, and discards the block if a credit came | Accepted transfers of other payers in a healthy cluster. Falling back to the wait after one discard ensures progress, but an epoch and a number name one block, so each discard is a change of leader that any two accounts can cause at will |
| Guesses, and refuses or runs the second later if a credit came | The batch order, in exactly the cases that are wrong now |
| Keeps credits to the payer from being ordered meanwhile | Two rounds for any batch, but other shards' blocks wait for this one, and stop with it |

Only the second and the fourth also keep a rejection's height from exceeding that of a credit which it missed, since its own block takes a round too.

Those four change the leader. A last review looked at the other side, and built neither option:

| Option | Why not |
| --- | --- |
| Readers see a credit only once its payee's shard has consumed it | A read after a final receipt would lack the credit, unless the receipt waited too. A stopped shard would then hold up other shards' payments |
| The gateway withholds a rejection that turns out to have missed a credit | The block has recorded it under that ID, and the payer's later operations have run. A lookup, the feed and the audit would still show it |

So no untried fix is known that keeps the other promises.

**To avoid it,** send a payment or refund only after the credit that it needs is final. Otherwise repeat it under a new ID.

**Test.** `TestRejectionCountsACreditThatIsOrderedBeforeAnEarlierDebit`, as an expected failure.
