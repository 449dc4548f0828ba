# The path of a small call

## Problem

A single payment or read cost 157 to 257 µs. One machine served about 15,000 payments a second with two reads each, and collapsed above
that. Each call had goroutines, several contexts, timers and channels, and kept them while it waited for its block. So delay added cost.

The floor of the gateway's own part is about 1.5 µs: one SHA-256 of the token (0.1), decoding (0.4), the ID (0.1), admission (0.2),
the receipt and its encoding (0.3), and a few cache misses. The socket, TLS and HTTP/2 add 10 to 20 µs.

## Design

A call is one record (`unaryCall`) that belongs to a loop of the server. Every change of its state happens there. A handler on another
loop or goroutine only stores the outcome and posts the record back, so a cancellation, a deadline, a revocation and a receipt cannot race.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How do the rules stay single? | The record is the `context.Context`. `Value`, `Deadline` and `Err` read its fields, and only `Done` creates a real context. Admission, authentication and the parsers keep their signatures | An explicit call parameter: every handler of history and administration would have changed, or a second set of functions would have grown |
| What about the rare waits: a stale configuration, a fence check, an empty capture? | `StartCreateTransfers` returns false before any effect, and the blocking `CreateTransfers` runs on a goroutine. Both consist of the same steps | Callbacks for each wait. A resumed batch must leave the ordering client's loop anyway, which needs a goroutine |
| Large requests? | Above 1 KiB, the same record runs the blocking handler on one goroutine, which also decodes and encodes. So do the other unary methods of `LedgerService` | Decoding on the loop: a full JSON batch would stall its other connections for milliseconds |
| Irregular calls: compression, a bad timeout, two envelopes, an oversized body, an unseen token, a relay? | Connect's handlers get them, with the bytes read so far | Wording each error twice |
| Errors? | Connect's `ErrorWriter` encodes each into a recorder, and a loop caches constant errors by their address | An encoder of our own, which would drop a detail that someone adds later |
| Who answers a cancelled call? | Always its handler's completion. So the body and the admitted memory have one lifetime, and a reset stream counts against its connection until the node has stopped working for it | Answering at once, with a second flag for the memory |
| How does a revocation end open calls? | The end of a token posts one sweep of each loop's open calls | `context.AfterFunc` for each call, which takes the token's lock twice |
| The delay of a token that wastes CPU? | The server's heap of deadlines | A sleeping goroutine, which made a refusal as expensive as a call |

A payment keeps a deadline in that heap although the router enforces its timeout. Without it, a blocked routing loop would withhold
the receipts of the other shards, which the blocking form never did.

## Measurements

`BenchmarkSubmission`, from request bytes to response bytes with a node that answers at once, on 4 cores of a shared EPYC machine with a load of about 40:

| One payment | Connect's handler | The pipeline |
| --- | --- | --- |
| JSON | 11.9 µs, 71 allocations, 5,282 bytes | 4.5 to 5.8 µs, 24 allocations, 1,796 bytes |
| gRPC | 11.3 µs, 69 allocations | 4.4 µs, 24 allocations |
| A refusal by admission | not measured | 0.9 µs, 1 allocation |

That benchmark understates the gain, since it has no net/http and no waiting call. On a cluster of 3 nodes and 8 shards on those 4 cores,
with 2 million accounts, TLS, JSON and **sleeping provers**, one run of 6 s each:

| Payments and reads a second | Connections | Cores of the nodes | For each further call |
| --- | --- | --- | --- |
| 600 and 1,200 | 3 | 0.87 | |
| 30,000 and none | 192 | 1.58 | 24 µs, with its execution |
| 600 and 45,000 | 192 | 2.02 | 26 µs |

`h2load`, as an independent client of one node, measured these for all three nodes with the fixed cost, in 150,000 JSON calls each: a balance 16 µs over HTTP/2
(64 connections of 8 streams) and 36 over HTTP/1.1 (256 connections), a call without a token 7, and one with an unknown token 32.

Where the time went in the table's last run, by `perf`, in µs a call with the fixed cost:

| Sockets, TLS and HTTP/2 | Gateway | Reads, router, replica and store | Peers' connections | Scheduler and event loops | Other |
| --- | --- | --- | --- | --- | --- |
| 15.6 | 4.7 | 3.9 | 3.5 | 4.5 | 3.8 |

On 32 cores with real proofs of 0.2 s and one block each, 40 million accounts, 8 shards, 30% cross-shard and no TLS on the API, 60,000 single payments and 120,000
single reads a second were all served, with no refusal and no wrong answer. These are three alternating runs of 15 s each, with the new server, the shared read rounds
and the paced forwards. The previous release finalized 300 to 1,200 payments a second under that load, on 12 to 15 cores.

| | Final p99 | Balance p99 | Receipt p99 | Cores of the nodes | Of the orderers |
| --- | --- | --- | --- | --- | --- |
| JSON | 604, 612, 608 ms | 18, 18, 18 ms | 15, 15, 15 ms | 5.65, 5.78, 5.51 | 1.06, 1.05, 1.01 |
| gRPC | 613, 600, 595 ms | 19, 18, 18 ms | 16, 15, 15 ms | 5.50, 4.99, 4.92 | 1.10, 0.99, 0.98 |

That is 33 to 38 µs a call, with the cluster's fixed cost and the execution of the payments. Six earlier runs, with the first version of the pipeline and none of
that pacing, took 7.5 to 8.8 cores in the nodes and had a final p99 of 1.2 to 10 s. Their virtual CPUs had waited 40 to 284 s each for the host, against 1 to 9 s here.

Batches are no dearer on the small cluster, at 80,000 transfers a second without TLS: 1.37 against 1.39 cores for JSON batches of 1,024, and 1.39
against 1.55 for streams, one run each. That comparison includes the other changes of the same day.

## What failed or was not worth it

- **A new buffer for each large response** made a JSON batch of 1,024 allocate 1.6 MB. A pool brought it back to 0.73 MB.
- **Fewer allocations.** All 24 of a payment and those of a read took 1.5 of 48 µs a call under a mixed load, and none above 0.25. Merging the closures and
  the one-element slices would save perhaps 0.5 µs, for a special case in each converter. A pooled record would need a count of the references that the router holds.
- **A cache of tokens for each loop** was not built. Hashing the token and finding it three times costs 0.3 to 0.4 µs.
- **Refusing an oversized request at once.** curl over HTTP/2 then reported a reset stream instead of the error. Connect's handler reads such a request to its end.
- **The first benchmark ran with `-cpu 1`,** where the node sheds load and so measures refusals. Its allocations varied between runs, which gave it away. It now fails after a refusal.

## Tests

- `TestPipelineAnswersAsConnectDoes` and its fuzz test send each request to the pipeline and to Connect's handlers, and compare the status, headers, body and trailers.
- `TestPipelineKeepsItsPromisesInEveryOrderOfEvents` runs the pipeline on the simulator's scheduler, with cancellations, deadlines, late bodies, a blocked loop, a
  revocation, a drain, a fence, a partition and a shortage of memory. The clock of a `synctest` bubble follows the scheduler's, so the calls on goroutines take part too.
  Of 13 planted bugs, its first version missed 6. Fences, partitions and drains then got invariants of their own.

## Relaying

A relayed call takes net/http on both sides, and so now costs five times as much as a served one. A slow node fails `/readyz`, so the SDK and the load
balancers leave it, but a caller with a fixed endpoint stays. A node that is slow for lack of CPU would then stay slow, and its one connection to each peer limits
the rate. It therefore relays a bounded rate and serves the rest. With `h2load` on 64 connections to a node that was told to be slow, in two alternating runs:

| | Balance reads a second | µs a call on that node |
| --- | --- | --- |
| Relay every call | 19,000 and 20,100 | 94 and 96 |
| Relay at most 10,000 a second (4 cores) | 41,900 and 48,600 | 38 and 31 |

The calls above the bound wait for the slow node's disk or link. Relaying with a callback client, such as the load generator's, would avoid that. It was not
built, since it needs each call's headers, cancellation and the checks of a peer's certificate a second time.
