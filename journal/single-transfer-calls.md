# Single-transfer calls

## Problem

60,000 calls a second, each open until its transfer is final, did not hold on one machine (api-hot-path.md). After the
[first attempt](#first-attempt) the rate held on separate machines, but p99 was 2.4 s over JSON and 3.4 s over gRPC, against 0.7 s for batches.

## Where the tail came from

- **Packets.** `net/http` writes nearly every HTTP/2 frame by itself, the client under a lock that a connection's calls share. TCP counted 3.0
  segments per call, against 0.7 for the stream, the cluster's own included. Merging writes alone removed most of the tail on separate machines.
- **CPU.** On one machine, nodes and generators together needed about 20 cores. A call that waits stays open, so each delay adds goroutines and cost.
- **Garbage collection** adds to it, but not seconds. A call allocates about 7 KB on the node. At saturation, marking took 90 to 180 ms about
  once a second on a node, and 250 ms every 3 s in the generator, more than half of it in assists.
- The load shedder is not a cause: no run had a refusal.

## Result

One machine with 32 vCPUs and other work on it; 1 million accounts, 6 shards, 3 nodes and two generators with `GOMAXPROCS=8`, the API without TLS,
Zipf 0.99, 30% cross-shard, 60,000/s for 5 s after 3 s of warm-up. Three alternating runs, with a proof p99 of 326 to 684 ms, 1.0 to 1.5 blocks per
proof, and no refusal or wrong answer. CPU is per offered transfer and includes the ledger. Four of the six runs before fell behind, which understates their cost.

| | Final p99, ms | Nodes, µs | Generators, µs |
| --- | --- | --- | --- |
| gRPC, before | 2,248 / 1,970 / 6,143 | 191 / 180 / 123 | 160 / 147 / 137 |
| gRPC | 653 / 1,054 / 1,215 | 107 / 104 / 108 | 115 / 118 / 123 |
| JSON, before | 3,766 / 6,246 / 5,210 | 159 / 131 / 132 | 175 / 167 / 182 |
| JSON | 764 / 918 / 714 | 166 / 171 / 172 | 127 / 131 / 134 |
| Single SDK calls, merged on the stream | 621 / 635 / 634 | 71 / 71 / 68 | 70 / 71 / 67 |
| Batches on the stream | 642 / 557 / 567 | 52 / 47 / 51 | 27 / 25 / 28 |

The machine was 33% idle in the best gRPC run, and 17% and 13% in the others. On separate machines (8 nodes of 4 cores, 4 generators), merged writes
without grpc-go gave a p99 of 679 to 844 ms over gRPC against 588 ms in batches, and 704 to 796 ms over JSON against 680 ms.

**Roofline.** The handler needs about 11 µs for a call (api-hot-path.md), and its few hundred bytes are no load for memory or the network. A call now costs
the nodes about 55 µs more than a batched transfer over gRPC, and 120 µs more over JSON. The profiles are flat: allocation, `select` and the scheduler
take 7% to 14% each. The rest of the gap is the libraries' goroutine and state for each call, which only an HTTP/2 server of our own would avoid.

## Each change

Consecutive runs differed by more than most changes do. So the variants of a row ran at the same time, each with its own 3-shard cluster,
at 12,000 calls/s unless stated. Figures are µs per transfer in three runs; the stream costs the nodes about 107 at that rate.

| Change | Side | Without | With | Kept |
| --- | --- | --- | --- | --- |
| Merged writes, JSON: 0.8 segments instead of 3.0 | Nodes | 225 / 249 / 253 | 200 / 207 / 223 | Yes |
| | Generator | 147 / 160 / 159 | 128 / 137 / 138 | |
| grpc-go as the server | Nodes | 263 / 268 / 226 | 167 / 173 / 150 | Yes |
| grpc-go on both sides | Generator | 160 / 153 / 161 | 130 / 125 / 130 | Yes |
| grpc-go for the stream at 40,000/s, beside 60,000 reads/s | Nodes | 57 / 49 / 48 | 54 / 47 / 46 | Yes |
| grpc-go for those reads: 25% fewer segments | Nodes | 64 / 55 / 53 | 57 / 49 / 48 | Yes |
| The SDK's JSON without protojson, 1,300 transfers a request, 40,000/s | Generator | 13.7 / 13.5 / 13.7 | 5.1 / 5.2 / 5.1 | Yes; gRPC costs 3.8 |
| `GOGC=250` for `--interface sdk` | Generator | 78 / 51 / 104 | 72 / 49 / 94 | Yes |
| `GOGC=600` instead of 250, gRPC | Generator | 120 / 128 / 106 | 130 / 129 / 110 | No |
| One `Node.Submit` for each millisecond's calls | Nodes | 146 / 159 / 151 | 147 / 164 / 156 | No |
| No timer for each call | Nodes | 146 / 159 / 151 | 143 / 156 / 149 | No: it answers when a shard's loop is blocked |
| The default write scheduler, JSON | Nodes | 200 / 210 / 208 | 223 / 231 / 226 | No, so the deprecated hook stays |
| Huge pages, JSON | Nodes | 200 / 210 / 208 | 197 / 198 / 199 | No: it needs `madvise` on the runtime's mappings |
| The SDK merges for 1 ms instead of 250 µs, 40,000/s | Nodes | 32 / 38 / 29 | 25 / 31 / 25 | No: accepted p50 rises by 0.8 to 2.5 ms |
| JSON over HTTP/1.1, one run each at 30,000/s: 6.5 segments | Nodes; generator | 171; 140 | 202; 183 | No |

A write waits 4 µs for each open call of its connection, up to 2 ms, and not at all below 64 calls. The SDK's unary submissions have connections
of their own, so that reads do not inherit the delay.

## Which connections grpc-go gets

grpc-go must own a connection, and refuses anything but gRPC on it.

| Rule | Outcome |
| --- | --- |
| A second port | Not built: each operator must open it and each client choose it |
| The first request's content type | Not built: it breaks a proxy that sends gRPC and then JSON |
| The client sets a marker in its `SETTINGS` (commit ef3aed3) | Safe, but clients with default settings gain nothing while the benchmark does |
| `SETTINGS` typical of a gRPC library, and a first request with such a user agent and no proxy header | Kept |

Tried against a node: grpc-go, grpc-java 1.41, grpc-js and Python's grpcio 1.51 reach grpc-go. HAProxy and Go's reverse proxy, each carrying gRPC and
then JSON, stay on `net/http`, as do curl and Node's `http2`. A proxy on that module got status 415 for JSON after gRPC, so the rule was
later narrowed, and grpc-js now gets `net/http` (library-review.md). A library that sends no request in its first 10 s gets `net/http`.

One failure on the way: the node must send `SETTINGS` before it sees a request. With an empty frame, every Node.js JSON client ended with a protocol
error, because `net/http` then sent `SETTINGS_NO_RFC7540_PRIORITIES`, which may not change after the first frame. The first frame now has it.

## First attempt

### Method

A throwaway program ran the gateway over a node that finalizes in groups after 500 to 750 ms, and the SDK in another process,
over unencrypted HTTP/2, each with `GOMAXPROCS=8`. Figures are µs of process CPU per call in three runs. The 32-core machine had a load
average of 55 to 165, so the offered rate was often not reached, and runs at different times differ by up to a factor of two.
The rows of each of the first two tables therefore ran at the same time, at 5,000 offered calls a second.

### Kept

| Server | gRPC | JSON | Client | gRPC | JSON |
| --- | --- | --- | --- | --- | --- |
| Before | 171 / 172 / 185 | 157 / 138 / 95 | Before | 172 / 167 / 167 | 183 / 160 / 172 |
| Write scheduler | 140 / 141 / 153 | 117 / 111 / 122 | 512 MiB between collections | 142 / 134 / 160 | 154 / 149 / 154 |
| Also buffered reads, no `WriteByteTimeout` | 111 / 116 / 113 | 125 / 106 / 107 | Also one stack growth | 110 / 113 / 122 | 146 / 132 / 116 |
| Also coalesced writes (not kept) | 99 / 131 / 111 | 99 / 103 / 83 | Also coalesced writes (not kept) | 107 / 117 / 111 | 123 / 129 / 112 |

| gRPC, one change at a time | Without | With |
| --- | --- | --- |
| Server: buffered reads | 140 / 128 / 122 | 130 / 121 / 113 |
| Server: `GOGC=250` (not kept) | 130 / 121 / 113 | 132 / 141 / 136 |
| Client: `GOGC=250` | 173 / 149 / 157 | 129 / 126 / 124 |

- **The write scheduler** of `net/http` visits all open streams of a connection for each frame. `x/net/http2` has one that visits only
  those with output. Its hook is deprecated: `x/net` has only a stub for it from Go 1.27 on, so measure again at that upgrade.
- **Buffered reads** help only on loopback, since TLS already buffers. `WriteByteTimeout` stays.
- **`GOGC=250`** is set by `pollard bench --batch-size 1` alone. The SDK does not touch its process's collector.

### Not kept

These ran two at a time, with gRPC at 10,000 offered calls a second. Server variants include the scheduler unless stated.

| Variant | Server | Client |
| --- | --- | --- |
| Before | 147 / 175 / 172 | 167 / 174 / 180 |
| Write scheduler | 122 / 123 / 162 | |
| No flush before the trailers and no `Date` header | 149 / 145 / 181 | |
| No `WriteByteTimeout` | 132 / 137 / 159 | |
| 250 calls per connection instead of 2,000, default scheduler | 165 / 176 / 199 | 164 / 179 / 169 |
| Writes coalesced by a goroutine that pauses 250 µs | 138 / 125 / 137 | 163 / 149 / 159 |
| The heap in huge pages | 143 / 181 / 145 | 157 / 192 / 153 |
| grpc-go v1.85 on both sides, under the same handlers and SDK | 67 / 63 / 84 | 88 / 82 / 106 |
| The best of `net/http` on both sides, at the same time as that | 137 / 127 / 165 | 118 / 111 / 138 |

**grpc-go halves the server's cost,** and an adapter to `connect.Server.Call` takes a few lines. But it must own the connection, so it needs a
second port, or a choice by each connection's first request, which fails behind a proxy that mixes gRPC and JSON on one connection.
It does nothing for JSON. At 60,000 calls a second it would save about 4 cores over all nodes. A second port is the next step if that matters.

### On a cluster: still a miss

4 million accounts, 64 shards, 3 nodes, 12 prover workers, Zipf 0.99, 30% cross-shard, 7 s after 3 s of warm-up, one run each. At a load
average near 90, the cluster and the generator together got about 14 cores. Proofs of 0.2 s took 0.6 s and covered 12 blocks. No answer was wrong.

| Offered | Final/s | Refused | CPU seconds of the nodes | Of the generator |
| --- | --- | --- | --- | --- |
| gRPC, 20,000/s, before | 15,353 | 23,719 | 74.6 | 44.7 |
| gRPC, 20,000/s | 14,355 | 25,196 | 65.7 | 43.0 |
| gRPC, 60,000/s | 14,101 | 52,905 | 160.8 | 101.8 |
| JSON, 60,000/s | 13,769 | 48,235 | 156.6 | 123.5 |

These gains, 12% and 4%, are well below those of the isolated test. Even by that test's figures, 60,000 calls a second need 7 cores in
the nodes and 7 in the generator, beside the ledger and the provers. Neither an idle machine nor several machines were measured.

A wrong guess: the generator's schedule fell seconds behind, and seemed to queue for the recorder's mutex. Locking once per tick changed nothing
(20,692 against 21,829 final a second, of 40,000) and was reverted. An execution trace then showed the schedule runnable but not running
for 2.6 s of 4 s, on a machine that was 7% idle.

### Operations that are not transfers

`go test ./test/wallet -run '^$' -bench AccountOperations -benchtime 5x`, load average 110, mean milliseconds to the last outcome.
No kind stands out.

| Kind | One | Batch of 8,192 |
| --- | --- | --- |
| Cancel | 503 | 876 |
| Freeze | 483 | 792 |
| Create an account | 411 | 805 |
