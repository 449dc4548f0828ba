# The TypeScript SDK, the shared resend rules and the OpenAPI document

A backend in TypeScript had to write its own resend logic over eight statuses. Our own example had it wrong: after a failed call it reported a later
refusal as the outcome, although the first attempt may have paid.

## One attempt at a time

The Go SDK splits a batch among the leaders and has several attempts open, which is why `client/order.go` is long. The TypeScript SDK sends all open
operations of a batch in one request, and waits for its answer. The node then keeps each payer's order, and the rules fit in `submission.ts`. It costs
a hop for the payers of other leaders. The caller waits for the whole batch anyway.

`test/resendrules` has the rules as 28 scripted cases, which both SDKs run against a scripted node. Both passed at the first run. They differ outside the cases: if a
node refuses the whole first attempt, or no connection came about, TypeScript reports a refusal, and Go an unknown status with an error.

Two traps in the Connect library:

- It gives local failures the codes of refusals: a truncated response is `invalid_argument`, and a stream reset can be `resource_exhausted`. Only an error with response headers counts as a refusal.
- A bad value fails in the encoder as `internal`, which looks like an attempt in doubt, and a lone surrogate is replaced silently. So `input.ts` checks each request against its descriptor first.

A missing ID is not written into the caller's object, as Go does for a slice: a loop that reuses one object would then pay once and report every payment as final.

The generated code is built, not committed, so it cannot be stale, and `scripts/generate` needs no Node.js.

## Speed

Callers that each keep one payment open for 10 s, with uneven accounts. The client had one core, on a machine with a load above 50. The cluster had 3 cores, 4 shards, 100,000
accounts, 3 replicas, 0.2 s proofs and no TLS. The scripted node has 64 shards, and answers after 220 to 470 ms. These are single runs.

| Server | Callers | Requests | Final/s | p50, ms | p99, ms | Client CPU each, µs |
| --- | --- | --- | --- | --- | --- | --- |
| Cluster | 1 | merged | 2.2 | 476 | 704 | 9,478, with the probes and the warm-up |
| Cluster | 10,000 | one for each payment | 703 | 12,306 | 15,422 | 1,398 |
| Cluster | 10,000 | merged | 10,834 | 869 | 1,380 | 61 |
| Scripted | 1,000 | merged, 1.8 in each | 2,296 | 416 | 697 | 370 |
| Scripted | 10,000 | merged, 27 in each | 9,799 | 832 | 2,028 | 92 |

One caller waits for the block and the proof: `pollard transfer` took 380 to 520 ms there. The worst gap was the cost of a request, so single transfers of one turn of the
event loop share one. There is no timer: turns get longer as the process gets busier, and the requests grow with them. After that, garbage collection is nearly half of the CPU time.

A merged request has one shard, because a unary answer waits for its slowest transfer. With 64 shards and a moderate rate, that merges little. One `SubmitTransfers` stream for each node
would merge across shards. It was not built.

## A silent node

A call that waits for a proof looks like one to a paused node. While calls are open, the pool sends `GetRouting` to their nodes every 250 ms. After 750 ms without
an answer it aborts that node's calls, unless no other node is healthy. The same probes bring the routes.

## OpenAPI

`protoc-gen-connect-openapi` knows Connect's paths and errors. Its output differed from the API in four ways, which `api/internal/fixopenapi` corrects:

| It said | The API |
| --- | --- |
| A 64-bit integer is an integer or a string, with the format `int64` | sends a string |
| `NewAccount` has `additionalProperties: false` beside `allOf`, which no object satisfies, and needs a placement | takes at most one placement |
| A duration is ISO 8601 | sends seconds, such as `1.5s` |
| `Connect-Protocol-Version` is required | does not need it |

The first two and the last were found by reading. Ajv found the third, when it validated a request and a response of every unary method of `LedgerService`.

## Fee accounts

One fee account gets a credit of every payment, so its shard consumes the whole ledger's rate. Both SDKs create one account on each shard under the unique references `NAME/SHARD`, and
select the payer's. The fee then crosses no shard. An account on the payee's shard would spread the load too, but costs a second credit between shards. The gain was not measured.
