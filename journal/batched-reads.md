# Single reads are served in batches

**Problem.** Wallet backends read two balances or receipts for each payment, one in each call. A balance read cost 257 µs of CPU time over nodes and orderers, so 120,000 a
second needed 30 cores and starved the payments. The budget was 30 µs, of which sockets and codecs take about 20.

**How it was measured.** A generator inside each node called the handlers' callback forms, so the figures leave out sockets, codecs and admission, and include the generator's
0.5 µs. They are the CPU time of nodes and orderers above that of the payments alone, divided by the reads. 3 nodes, 5 orderers, 8 shards, 4 million accounts, 30,000 payments a second
with 30% across shards, **sleeping provers**, all on 4 cores of a machine that others were using. Each is one window of 4 s, and repeats differed by up to a half. Balances were of uniformly random accounts, and receipts of the
last 4 to 6 s. Each answer's status and ID were checked.

## The floor

| Part | Cost | For each read, at 160 reads in a batch |
| --- | --- | --- |
| Two or three cache misses, in the state or a hash table | 0.3 to 0.7 µs | the same |
| The request's conversion, the call's record and the response | about 0.7 µs | the same |
| One confirmation of the height: 6 or 7 messages at 60 µs each with their wakeups | 400 µs | 2.5 µs, for balances only |
| One request to a local replica: three hops between loops | 10 µs | 0.5 µs with 8 shards |
| One request to another node | about 100 µs | depends on the shards |

So the floor is 2 µs for a receipt and 4 for a balance, and nearly all of the old cost was fixed cost paid for each call.

## What each change gained

| µs for each read | Balance | Receipt, `statusOnly` | Receipt with details |
| --- | --- | --- | --- |
| Before, at 12,000 reads a second, or 4,500 with details | 140 | 54 | 366 |
| One batch for each 4 ms, paced rounds to a bare majority, at 120,000 a second, or 30,000 with details | 4.3 | 9.8 | 42 |
| Recent operations in memory, and refunded totals without the log | 4.3 | 3.5 | 39, and 14 at 120,000 a second |
| 50 elements in each call, at 300,000 elements a second | 1.5 | 2.8, with a cache that was still filling | |

Half balances and half receipts cost 4.2 µs, with a p50 of 2.7 ms and a p99 of 6.9 ms. The rounds' pacing and the bare majority came with the batches, and were not measured apart. By count, the majority
saves a third of the rounds' messages.

| Later change | Before | After |
| --- | --- | --- |
| The read of an operation does not wait for the next batch: p50 with details, on saturated cores | 14.5 ms | 12.0 ms |
| The interval grows with the shard requests: a balance with 64 shards, two runs each | 7.3 and 7.8 µs, p50 4 ms | 6.6 and 6.4 µs, p50 6 ms |
| A query's accounts are prefetched together: the store's share of a balance in calls of 50, from profiles | 0.36 µs | 0.07 µs |

The second was measured with intervals of up to 12 ms. The limit is 8 ms, to keep the p99 below 20.

After the first change, a receipt's 9.8 µs were 2.2 in `pread`, 3.7 in the index and 1.7 in the gateway. After the second, no function has over 0.5 µs.

With 12 nodes, so that three quarters of the reads went to another node, a mixed single read cost 16 µs at 120,000 a second, and an element of a call of 20 cost 4 µs. Those 21 processes saturated the 4 cores, which
enlarges the batches, so the figures are rough. At 2,000 reads a second on each node, where few reads share a request, one cost 63 µs.

Through the SDK, without payments, one run of 2 s each:

| Call, and concurrent callers | CPU time of the cluster, 34da23f | Now | Of the SDK, now |
| --- | --- | --- | --- |
| `GetAccounts` of one ID, 256 | 132 µs | 15 µs | 42 µs |
| `GetAccount`, which merges calls, 1,000 | 8 µs | 3 µs | 4 µs |
| `FindAccounts` of one reference, 256 | 221 µs | 60 µs | 55 µs |
| `FindAccounts` of 100 references, 16 | 1,900 µs | 1,400 µs | 220 µs |

These include the new API server. The SDK was not changed: a call that it merges is near its floor, and any other costs what its HTTP/2 client does. `FindAccounts` still has goroutines of its own, and reads the log for each reference.

## Decisions

**When a batch starts.** A fixed interval would limit a caller that waits for each answer to 250 reads a second. An interval that follows the measured rate has the same flaw with a few such callers, since it lowers the rate that it measures.
The pacer instead waits until as many calls are queued as were recently open at once. Callers that wait for their answers then wait only for each other, and a lone caller not at all. Independent arrivals raise the count until the
interval ends the wait.

That was wrong for callers that spread over the nodes, as the SDK's do: the expected call went to another node, and the timer ended most waits. So the wait is also limited to 0.2 ms for each expected call.
Through the SDK, with real provers, one or two runs of 2 s each:

| Mean latency of `GetAccounts` in ms, by callers that wait for their answers | 1 | 4 | 16 | 64 |
| --- | --- | --- | --- | --- |
| 34da23f | 0.7 | 0.9 to 1.2 | 2.3 to 2.5 | 6.3 |
| Without that limit | 0.5 to 0.6 | 1.6 | 2.2 to 2.3 | 2.8 |
| With it | 0.7 to 0.9 | 1.0 to 1.2 | 1.7 to 2.1 | 3.1 to 3.8 |

It also lowered the p50 at 2,000 independent reads a second on each node from 2.3 to 0.4 ms. A cost in CPU time was expected there, and was below the noise.

**A shorter interval did not help.** With 60,000 single payments and 120,000 single JSON reads a second on 32 cores, 40 million accounts, 8 shards and real proofs, three alternating runs of 12 s gave a balance p99 of 19, 47 and 45 ms with
batches every 4 ms, and of 20, 71 and 40 ms with 2.5 ms. The p99 followed the time for which the virtual cores waited for their host, and the load generators were themselves 6 to 16 ms late. The orderers took 1.17 to 1.27 cores
instead of 1.05 to 1.15, and the nodes 5.6 to 6.4 in both.

**No lease.** A confirmation serves only the calls that arrived before it began, as before.

**Which majority.** A list of preferences cannot tell an orderer 30 ms away from one 70 ms away. The first round after each tick of 25 ms asks all five, and the next ones ask the three that confirmed it. Each tick also sends the
newest open round to the others. Without that, four rounds stuck on a paused follower delayed reads by 104 ms in the simulation, against under 60 with it.

**Sharing must not share delays.** One key of a request may need the leader, the ordering majority or the history location.

- Calls share a request only if they have one token, one height and timeouts within a sixteenth of each other. The request has the shortest, so no call needs a timer.
- A replica sends the receipts that it knows at once, and the others in later replies. A replica of the previous release sends one reply, so during an upgrade a final receipt can wait for its neighbour, until the router asks the next replica.
- Details of expired blocks, and calls of over 256 elements, share nothing.
- Splitting a slow request into its calls was rejected: under overload every request is slow, so that would restore the old cost at the worst time.

**Balances still pass the router and the shard's loop.** That is one hop for a shard's whole batch, 0.5 µs for each read. Reading the state from another goroutine would need a second copy of the rules for heights, inboxes and failover.

**The cache of recent operations** keeps the bodies that the commit already has, and a map from key to offset, for 4 to 8 s. An entry costs about 0.1 µs on each replica, and a miss 6. Each lookup pays for 32 entries, so a store without
lookups caches nothing. It is therefore cold for the first seconds of a load: a wrong first result, of no gain at all, came from a window that was shorter than that. A hold's lookup still reads the index, which lists its ending.

**Not built.** One message for all requests to a node would save little, since the transport already joins the writes of a burst. Sending the operation with its receipt would save 4 µs of a read with details, but needs the present path for older replicas too.

**Tests.** `internal/shard/reads`, `internal/platform/pacer`, and `test/simulation/batched_reads_test.go`. The random simulation reads through the same code, in bursts that share requests.

## At the national peak

On 24 nodes in three regions, on hosts that withheld 10 to 45% of the time, a receipt read had a p50 of 84 ms, although each region has a replica. In profiles of three nodes, the read path took about 10% of the CPU time apart from summing incoming credits, and the
links between processes 13%. The three changes below have unit tests. **Their gains are not measured.**

- **One slow read sent all reads of its shard to another region for 5 s.** A read without a reply for 200 ms marked its replica as silent, and the p90 of balance reads was 521 ms. We found this in the code: no metric shows which replica answered.
  A replica that has completed a later read of the same kind is no longer avoided, and a first avoidance lasts 1 s.
- **A request had about five elements,** by calculation: 64 shards and two kinds every 8 ms, for 83,000 elements a second. Its fixed cost dominates. Where a confirmation takes 16 ms or more anyway, the interval now grows, to 15 ms in that case.
  One message for each node was again not built: the transport already joins the writes, and the cost is in the router and the replica, once for each shard.
- **350,000 calls were shed on six nodes.** After 2 s with a wait for a core of 6 ms, a node admitted only 2,000 operations a second per core. That now needs 20 ms, which is nearer to what harms a heartbeat.

Calls of over 1 KiB keep their goroutine. Those calls take 3% in all, most of it for work that they need anyway.
