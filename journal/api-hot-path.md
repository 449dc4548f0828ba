# The cost of the public API

## Problem

A million transfers a second leaves about 10 µs of CPU per transfer for the whole system. The first gateway used
Connect's stock codecs. `BenchmarkSubmission` (internal/gateway) runs the handler from request bytes to response bytes over
a node that answers at once, and showed that JSON alone took the whole budget.

All figures are from a shared 32-core EPYC machine with other work on it. Each variant ran three times, alternately.

## Codecs

Nanoseconds per transfer with `-cpu 1`, so garbage collection is included. The stream sends two receipts per transfer.

| Call | Stock codecs (commit 30afc2b) | Own JSON path, stock binary | The same, with vtprotobuf (8b364a0) |
| --- | --- | --- | --- |
| JSON, 1,024 a batch | 10,728 / 9,270 / 10,620 | 855 / 825 / 784 | 791 / 808 / 783 |
| JSON, single | 27,044 / 27,418 / 26,172 | 12,140 / 12,553 / 10,776 | 11,979 / 10,498 / 11,434 |
| gRPC, 1,024 a batch | 1,031 / 1,072 / 1,023 | 910 / 875 / 866 | 584 / 425 / 519 |
| gRPC, single | 12,689 / 13,112 / 13,683 | 12,299 / 12,468 / 11,255 | 11,324 / 10,947 / 9,636 |
| Stream, 1,024 a batch | 1,344 / 1,110 / 1,333 | 1,260 / 1,247 / 1,178 | 862 / 677 / 771 |

The first two columns run the same binary codec, so their difference in the last three rows, up to 18%, is the noise
between builds.

- **JSON, 13 times cheaper.** protojson made 34 allocations per transfer. The replacement is deliberately not a JSON parser:
  it recognizes the subset that plain transfers use and hands anything else to protojson, first one element and then the whole
  request. So protojson still defines what is accepted and words every error, and a differential fuzz test checks that the two
  agree. Other JSON libraries were not measured.
- **Binary, about half.** vtprotobuf generates code for four messages only. It skips UTF-8 validation. References are validated
  anyway, but a refusal echoes a malformed ID, and one invalid byte there would make a stock client discard all the receipts
  of the batch. The echo is now sanitized.
- Decoding straight into `block.Operation` would save one more copy. It was not built, because the rules for each kind of
  transfer would then stand twice, for at most 0.5 µs.

## Single-transfer calls

Over loopback, with `h2load` (8 connections of 64 streams, or 128 HTTP/1.1 connections), 80,000 calls a run, the same fake
node, `GOMAXPROCS=4`. Server CPU in µs per call:

| Variant | µs |
| --- | --- |
| HTTP/1.1, empty handler | 30.7 / 35.2 / 35.3 |
| HTTP/1.1, JSON | 44.3 / 47.2 / 51.9 |
| HTTP/2, empty handler | 52.9 / 54.0 / 58.2 |
| HTTP/2, JSON | 85.8 / 87.8 / 96.6 |
| gRPC | 119.4 / 122.1 / 136.3 |
| gRPC, without the flush between message and trailers | 121.3 / 123.4 / 128.7 |

The wrong guess was that the extra flush mattered. The profile of gRPC is flat: 24% system calls, 13% `select` between the
goroutines of `net/http`'s HTTP/2 server, 9% stack growth. Only the last is ours to remove, by growing the stack once on entry:

| | Before | With `growStack` |
| --- | --- | --- |
| gRPC | 154.0 / 117.9 / 125.1 | 118.0 / 108.5 / 112.9 |
| HTTP/2, JSON | 104.1 / 92.8 / 95.8 | 83.5 / 83.9 / 79.1 |

That suggested 7 cores for 60,000 unary gRPC calls a second. It was too low, because a real call stays open until its transfer is
final. With each call held for 300 to 550 ms and 8,192 open (machine load about 60):

| Connections × streams | µs per call | Calls/s |
| --- | --- | --- |
| 1 × 8,192 | 222 / 201 / 193 | 9,340 / 9,624 / 10,297 |
| 8 × 1,024 | 189 / 181 / 186 | 16,451 / 16,412 / 16,546 |
| 32 × 256 | 188 / 175 / 177 | 16,332 / 15,840 / 16,317 |

The last two rows are limited by the open calls; the first by its connection. `net/http`'s write scheduler walks all open streams
of a connection for each frame, which was 19% of a real node's profile. Lowering the SDK's 2,000 calls per connection to 250 changed
that share from 20% to 15% and the nodes' total CPU not at all (104 s and 106 s for 300,000 calls, one run each), so it stays. The hook
for another scheduler in `x/net/http2` is deprecated.

**60,000 single calls a second were not reached on one machine.** With the cluster, its provers, the generator and other work on
32 cores (load 40 to 73), `pollard bench --batch-size 1` finalized 17,700 to 24,700 a second, with no wrong answer. It has not been
measured on an idle machine.

The remaining cost is the HTTP/2 server itself. The next step would be grpc-go's transport, which means a second server stack; it was not measured. The SDK
avoids the cost by merging single transfers into batches on one stream. single-transfer-calls.md continues from here.

## The stream's responses

The first schema had one batch per response. But a batch spreads over 64 shards, and one ordered block completes a few transfers
of every batch of the last 250 ms, so each response, with its flush, would have carried about 16 receipts. A response now
lists several batches, and the sender takes whatever was queued during its previous send. This was changed on that estimate,
without a measurement.
