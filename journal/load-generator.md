# The load generator

The generator shares a machine with the cluster, must reach 700,000 transfers/s, and checks every answer. Batches go through
the SDK, so that a benchmark measures what users get. [Single calls](#single-calls) do not.

Figures are single runs on a shared 32-core EPYC virtual machine (load average up to 20), against a throwaway stub with
3 endpoints, 64 shards and 40 million accounts that finalizes after 250 to 500 ms. Zipf 0.99, 30% cross-shard.

## Reaching 700,000/s

The estimate was 2 µs per transfer, mostly protobuf. That was wrong: the first version completed half the load, and
a faster codec changed nothing. The profile showed cache misses. A final receipt arrives 400 ms after its transfer
was last touched, in a group of a few per batch and shard; the model's two random accesses alone took 0.75 µs per
transfer, under the recorder's mutex.

| Change (cumulative; 700,000/s offered for 10 s) | Final/s | CPU seconds per second of load | Peak memory |
| --- | --- | --- | --- |
| First version (commit 5dee652) | 336,000 | 5.63 | 4.2 GB |
| Generated binary codec | 341,000 | 5.42 | 3.7 GB |
| One compact record per transfer; model updates queued and applied 512 at a time, so that the misses overlap | 427,000 | 4.61 | 4.5 GB |
| Batches sorted by shard, so that a group's records are adjacent | 571,000 | 3.50 | 3.5 GB |
| A batch every 4 ms instead of every 1 ms, so a quarter of the groups | all, p99 504 ms | 2.55 | 1.8 GB |

The batch interval now grows with the rate and stays 1 ms up to 150,000/s. The wait counts as latency. A run of 50 s
at 700,000/s took 2.35 cores; resident memory rose to 1.8 GB within 20 s and stayed there, of which the model is
0.68 GB. A run of 30 minutes was not made. The only state that grows is one compressed histogram per timeline interval.

## Throughput formula

Final transfers over the duration overstates, because a backlog that drains afterwards counts. The first version
divided by the time from the first to the last receipt instead, as in the table above. On a real cluster that
completed a steady 60,000/s with latencies of up to 2.4 s, a 5 s run then reported 49,500/s, since that span includes
the spread of the latency. Now the generator counts the receipts that arrive in a window as long as the run. The same
load gave 59,200/s.

## Reads

One goroutine and one merged SDK call per read fell behind at 120,000 reads/s on a real cluster: p99 2.7 s from the
scheduled time, 3.23 cores with the transfers. Sending the reads that are due each millisecond as one batch gave 19 ms
and 1.75 cores. `--interface sdk` keeps the single calls.

## Checking concurrent answers without a history

A rejection or a low balance can be caused by a debit whose receipt is still on its way, so it cannot be judged on
arrival, and a history of 700,000 transfers a second does not fit in memory. The model keeps, per account, the opening
available balance less all final debits. A doubtful answer records the most that this value may be at the end of the
run, when it is compared. The check never accuses a correct ledger. It can miss a wrong answer that the account's
later debits happen to explain. A wrong effect on a balance is caught by the closing comparison.

## Single calls

Through the SDK a call had goroutines, contexts and a write of its own, and kept them while it waited. The generator collapsed before the cluster did.
Every library client has a goroutine for each open call, and a payment is open for 400 ms. So `callclient` is a callback client on the framer and HPACK of `x/net/http2`.
It keeps the SDK's node pool for routing and for finding dead nodes. It repeats only the rules for resending one transfer, since a new HTTP/2 client under the SDK would put users' money at risk for a tool's sake.

One core, TLS, 2,500 payments and 5,000 reads a second in JSON, one run each, against nodes on `net/http`:

| Client | CPU time for each call |
| --- | --- |
| The SDK | 108 µs |
| Callbacks, 8 connections to each node, so a write and a read for each call | 76 µs |
| 1 connection to each node | 41 µs |
| The same with ticks of 3 ms, which gives the calls per write of 22,500 a second; in gRPC | 37; 27 µs |

The wrong guess was that goroutines were most of the cost. A write with its read and their wakeups takes about 35 µs on this virtual machine, so the calls per write decide. The default is therefore one connection for
each 25,000 calls a second, and all schedules tick together. `--connections` buys a write for each call at that price. `encoding/json` took 5 µs of a call, and the API's table-driven codec has since replaced it.

## Holds in the model

A capture lowers the balance without lowering the headroom, which its hold has already done. The first version therefore accused a correct ledger whenever a capture was in flight during a read. A read's expected balance now leaves out the open holds.

## Threads

Pinned to one core, a generator makes 60,000 calls a second at about 9 µs each. With 32 threads on a saturated machine, four generators of 90,000 to 180,000 calls a second each took 22 to 38 µs, and fell 14 s behind
their schedules: the recorder and each client have one lock. A generator now limits its threads, and `scripts/benchmark` starts one for each 45,000 calls a second.
