# The SDK: batching, failure detection and connections

All figures are from one 32-core EPYC virtual machine that other builds and clusters shared (load average 8 to 55),
so compare them with each other only. "Stub" is a throwaway server with 3 endpoints and 64 shards that answers at
once and finalizes after 250 to 500 ms. Client CPU includes the load generator. Single runs unless stated.

## Detecting a paused node

A final receipt takes up to 3 s or more on a healthy cluster, so a request timeout cannot tell a paused node from a
slow proof within half a second. HTTP/2 pings that short would close healthy connections whenever the client itself
stalls, and say nothing about a node that is cut off from the orderers. Neither was built.

Chosen: a node that owes answers and has been silent for 150 ms gets a `GetRouting`, and is left at 450 ms if another
node has answered meanwhile. Silence is counted in ticks of the client's monitor, so a client pause blames no node.
The same answers carry leaders and heights, which finds a node whose height is stuck.

| Fault | Scripted nodes: start to final receipt, including about 50 ms to connect and one 20 ms refusal | Real cluster, 30,000/s: longest gap in one shard's acceptances |
| --- | --- | --- |
| Killed | 150 to 171 ms | 520 ms (6,350 acceptances dropped and resent, 0 wrong) |
| Paused | 560 to 562 ms | 528 ms (6,604, 0 wrong) |
| Height stuck | 1.36 to 1.57 s | not measured |

An earlier run of the scripted tests gave up to 0.48, 1.05 and 1.98 s, probably because the machine was busy.

## Single calls at 60,000/s

First guess: a sender with no timer, which sends whatever was queued during its previous send, batches well enough.
It did not, since a send is quicker than the callers. A pause of 250 µs after a batch that emptied the queue, three
alternating runs against the stub:

| Sender | Client cores | Accepted p50, ms | Accepted p99, ms |
| --- | --- | --- | --- |
| No pause (commit 0ecc3be) | 4.77, 4.90, 5.29 | 1.5, 2.3, 1.6 | 8.6, 16.8, 10.5 |
| Pause (kept) | 3.57, 3.78, 3.92 | 1.9, 1.7, 1.7 | 10.1, 7.6, 8.0 |

Most of the rest is the creation and wakeup of one goroutine per call. The same rate in batches took 1.7 cores.

## One unary request per transfer

Offered 60,000/s for 5 s to the stub, which allowed 250 streams per connection:

| Connections | Final/s | Client CPU seconds | Profile |
| --- | --- | --- | --- |
| `http.Transport` (commit 0ecc3be) | 20,200 | 206 | 21% dialing: it dials for every request that finds the connections full |
| One dial at a time, all waiters retry after it | 29,800 | 122 | 35% in waiters that rescan the connections |
| One dial at a time, waiters queue (kept) | 25,900 | 64 | flat: system calls, allocation, stack growth |

Final/s is by the generator's first formula, which understates (see load-generator.md). Leaving out the timeout header,
whose value differs on each call and evicts the HPACK table, took 30,000/s from 7.20 and 7.69 cores to 6.74 and 6.56,
and the generator's lag at p99 from 1,476 and 126 ms to 23 and 40 ms.

**Miss:** a unary call costs this client about 220 µs, and one process tops out near 30,000 calls/s. 60,000 unary
calls a second need several generators, and were not measured. 60,000 single SDK calls a second do hold.

## Each interface on a real cluster

4 million accounts, 64 shards, 3 nodes, 16 prover workers, 0.2 s proofs (3.6 to 4.5 blocks per proof), 30% cross-shard,
Zipf 0.99, 5 s after 2 s of warm-up, load average 45 to 55. Every transfer became final, with no refusal or wrong answer.

| Interface | Offered/s | Client cores | Accepted p99, ms | Final p99, ms |
| --- | --- | --- | --- | --- |
| Stream | 60,000 | 0.97 | 17 | 1,998 |
| Stream, with 120,000 batched reads/s (p99 19 ms for balances, 15 ms for receipts) | 60,000 | 1.75 | 16 | 1,946 |
| Single SDK calls | 60,000 | 3.04 | 110 | 2,028 |
| Unary gRPC, about 110 per SDK call, divided among 3 nodes | 60,000 | 0.87 | none | 2,042 |
| JSON, about 104 likewise | 60,000 | 1.71 | none | 2,613 |
| Unary gRPC, one per call | 10,000 | 2.33 | none | 2,128 |

## Each wallet operation

`go test ./test/wallet -run '^$' -bench Wallet -benchtime 5x`: an otherwise idle cluster of 8 shards, mean milliseconds to
the last acceptance and to the last final receipt. No kind stands out.

| Kind | One | Batch of 8,192 |
| --- | --- | --- |
| Transfer | 0.7, 414 | 12.8, 497 |
| Split to 64 payees (128 in the batch) | 0.8, 389 | 3.4, 508 |
| Hold | 0.7, 406 | 13.7, 511 |
| Capture | 0.7, 361 | 10.2, 513 |
| Void | 0.7, 340 | 13.9, 529 |
| Refund | 0.8, 420 | 11.6, 516 |

## Refusals after doubt

A refusal describes one attempt. Once an attempt has ended without an outcome, the operation may run at any time, so
later refusals are not reported, and a stored refusal is cleared when the resend goes out. The exception is `invalid`,
which is stateless and so holds for every attempt. The cost: a true conflict after a broken connection is reported as
unknown, with the conflict in its message, until the caller resends.
