# Finding a payment, its refunds and an account's reference

## Refund totals

A refund read every earlier refund of its payment, on the shard's loop. Two calls of 4,096 refunds stopped a shard.

| Option | Problem |
| --- | --- |
| Totals in the state | Memory for every refunded payment, for ever, and another root |
| A cache of totals | A new leader starts cold, and stalls as before |
| **Read only the newest refund**, which records the total before it | Earlier indexes list refunds under the payment's own key, mixed with those of a split's other payees |

The index now lists the last refund of each block under the payment and the payee. Old tables are read from the newest entry back, and a long
scan is cached, since no such entries are added. The first version assumed that a block's entries were in execution order. Earlier releases
wrote operations before credits, so a refund could precede its own payment. Only the test on a release's real files showed that.

## Search by ID or reference

A payee does not know the payer, which is half of the ID index's key. An entry per payment under the payee would have cost far more than
the 3 bytes that a plain transfer may grow by. But the ID index already sorts UUIDv7s by their time, so the ID itself selects the blocks
of one quarter of a second. Only references, other IDs and a capture's hold get entries, once per block.

The price is that a search by UUIDv7 decodes about three blocks where one by reference decodes one. The [figures](#cost)
hardly depend on the history. Blocks of earlier releases are not indexed again, since many may be only in a history location.

## Unique references

| Option | Problem |
| --- | --- |
| Place the account on the shard that the reference hashes to | A caller could no longer keep a user near its merchants, nor link their transfers |
| A table at the orderers | Their memory would grow with the accounts |
| **Reserve on the hashed shard, then create** | Two rounds of finality |

Both steps have IDs that derive from the reference, so the ID index decides races and needs no new state. An import would have needed
one reservation per account. It writes a sorted table of 24 bytes per account instead, which each node searches on disk:
17 µs with 10,000 accounts and 32 µs with 40 million (`go test -bench FindAccount ./internal/cluster/genesis`, 32-core AMD EPYC, warm page cache).

## Open holds

`ListHolds` scans the shard's open holds, and returns at once for an account that holds nothing. An index by payer would cost memory
for each hold on every replica. The scan takes 0.19 ms with 70,000 holds on a shard, and yields to commits every 16,384.

## Cost

Time in the replica, for a merchant that gets 1,000 payments a block, on a 32-core AMD EPYC with a warm page cache
(`go test ./internal/shard/query -run '^$' -bench PaymentReads -merchant-blocks 10000`, one run of 500 reads):

| Read | 10,000 payments | 10 million payments |
| --- | --- | --- |
| Search by reference | 1.1 ms | 1.2 ms |
| Search by UUIDv7; by another ID | 2.7 ms; 1.0 ms | 3.5 ms; 1.2 ms |
| A lookup's transfer and caller | 7 µs | 21 µs |
| Refunded total of a payment with 70 and 70,000 refunds | 6 µs | 29 µs |
| `ListHolds`, with 70 and 70,000 open holds on the shard | 9 µs | 189 µs |
