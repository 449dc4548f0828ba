# A rejection that misses a concurrent credit

**This bug is open.** It was found while [the outside check](outside-check.md) was designed. With a balance of 50, a debit of 50 and then a rejection of 30 execute.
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

**No cheaper design is exact.** A rejection is right only if it counts the credits that are ordered before its payer's previous debit, and those are known only once
that debit is ordered. The payer's next debit cannot run earlier, since it depends on whether this one pays. So a leader that never undoes an accepted transfer needs one
round of finality for each such rejection, as the first prototype did. A nearly empty, busy account would then delay all of its payments.

**To avoid it,** send a payment or refund only after the credit that it needs is final. Otherwise repeat it under a new ID.

**Test.** `TestRejectionCountsACreditThatIsOrderedBeforeAnEarlierDebit`, as an expected failure.
