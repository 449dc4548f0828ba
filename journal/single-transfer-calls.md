# Single-transfer calls

## Problem

60,000 calls a second, each open until its transfer is final, did not hold on one machine (api-hot-path.md).

## Method

A throwaway program ran the gateway over a node that finalizes in groups after 500 to 750 ms, and the SDK in another process,
over unencrypted HTTP/2, each with `GOMAXPROCS=8`. Figures are µs of process CPU per call in three runs. The 32-core machine had a load
average of 55 to 165, so the offered rate was often not reached, and runs at different times differ by up to a factor of two.
The rows of each of the first two tables therefore ran at the same time, at 5,000 offered calls a second.

## Kept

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

## Not kept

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

## On a cluster: still a miss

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

## Operations that are not transfers

`go test ./test/e2e -run '^$' -bench AccountOperations -benchtime 5x`, load average 110, mean milliseconds to the last outcome.
No kind stands out.

| Kind | One | Batch of 8,192 |
| --- | --- | --- |
| Cancel | 503 | 876 |
| Freeze | 483 | 792 |
| Create an account | 411 | 805 |
