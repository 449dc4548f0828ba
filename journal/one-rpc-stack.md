# One RPC stack on the API port

[One server](call-server.md) has since replaced both of those below. The SDK still uses the client of grpc-go.

## Problem

The API port had two servers. A connection went to grpc-go if its HTTP/2 settings and first request looked like those of a gRPC
library, and to `net/http` otherwise (single-transfer-calls.md). A wrong guess broke a proxy that mixed protocols, and the rule had
already been narrowed once. Request streams also read grpc-go's transport through methods that are not public API.

## Options

One machine of 32 vCPUs on a busy host; 2 million accounts, 8 shards, 3 nodes, 10 prover workers, Zipf 0.99, 30% cross-shard, proofs of 0.2 s, 8 s
after 2 s of warm-up, three alternating runs, no refusal or wrong answer. CPU is that of the three nodes.

| Load | Server and SDK | CPU seconds | Final p99, ms |
| --- | --- | --- | --- |
| Single gRPC calls, 30,000/s | grpc-go | 48 / 36 / 31 | 1,938 / 761 / 684 |
| | `net/http` only (commit ecf289f) | 66 / 62 / 63 | 1,996 / 860 / 923 |
| Single gRPC calls, 60,000/s | grpc-go | 67 / 58 / 56 | 5,268 / 2,353 / 1,625 |
| | `net/http` only | 124 / 115 / 112 | 9,142 / 5,612 / 4,915 |
| The stream at 60,000/s, beside 60,000 reads/s | grpc-go | 34 / 31 / 31 | 765 / 734 / 691 |
| | `net/http` only | 37 / 35 / 32 | 734 / 714 / 615 |

I expected to delete grpc-go, since merged writes had closed most of the gap on separate machines. But it halves the nodes' CPU time
for single calls, and on one machine that decides whether the peak holds. For streams and merged reads it gains nothing that shows.

## Decision

`net/http` serves every protocol on the API port. grpc-go serves only unary calls of at most 64 KiB, on a second port that the operator
opens with `--grpc-listen`; `pollard up` opens it on loopback. `GetRouting` names the port, and the SDK uses it for unary calls with one operation.

- The size limit is what makes that port fit the memory budget. grpc-go returns connection credit before a handler reads, so every one of
  a connection's 16,384 streams can buffer a whole window.
- The connection classifier, the split listener, the stream adapter and the header conversion are gone: the bridge went from 630 to 230 lines.
- `up` passes the address in an environment variable, not a flag, so that the `argv` in `processes.json` also starts an earlier release.

## The SDK's JSON codec

It saved the load generator 8 µs per transfer in batched JSON. A Go program that cares uses the stream, so it was removed, and
`ProtocolJSON` uses protojson. The node's JSON scanner stays.

## `go:linkname`

It selected gohashtree's AVX-512 kernel on Zen 5. Deleting it would have doubled the time to hash 1,024 pairs, from 25 to 48 µs. The library
reads its choice from `cpuid`, which has a public `Disable`, and Go specifies the order of package initialization. A package that runs first
hides SHA-NI from it, with the same 25 µs.
