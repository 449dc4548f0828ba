# On one stream, a later batch overtook its payer's group across shards

**Found by** an independent check of recorded calls. A purchase with a remote voucher and then a sweep of the wallet were sent as two batches. The sweep ran first, and the purchase was rejected for lack of funds.

**Cause.** A node holds a group until its escrows are final, and delayed the payer's later operations only within that batch.

**Fix.** A stream has a queue of batches for each payer with a step that has not started. A later batch's step is routed only after those. If one of them is refused or times out, the steps that wait for it are refused too.
The estimate that [delays the escrows](groups-expire-behind-their-batch.md) passes along the same queues.

| Option | Result |
| --- | --- |
| A batch waits until the earlier ones of its payers have ended | One group in each batch would take two rounds each. With the queues, 60 such batches of one shared payer take 3 rounds |
| One list of steps for the whole stream | Each receipt would scan every open batch |
| **Queues of the steps that have not started** | Chosen. Batches overlap as plain ones do |

**Wrong guess.** At first a delayed escrow passed on only its own estimate, which is capped. A group behind it then seemed near, and funded its other escrows. Everything behind a delayed escrow is now delayed.

**The Go SDK** sends independent submissions on one stream, and promises no order between them. Two shared payers could have reduced them to four groups a second, so it sets the new field `unordered`.

**Limit.** Batches are routed in order, and do not wait for each other's outcomes. So a transfer that a shard refuses temporarily, or whose forward or block is lost, can run after a later batch, with or without groups.

**Cost.** A batch without a group across shards takes one more uncontended mutex.

**Tests.** `TestStreamKeepsEachPayersOrderAcrossCalls`, `TestBatchesOfAStreamShareItsOrderUnlessUnordered`, and `stream_test.go` of `shard/linking`.
