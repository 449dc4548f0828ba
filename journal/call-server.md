# A server that runs small calls on event loops

## Problem

A single payment or balance read cost 157 to 257 µs of CPU, and a node collapsed at a quarter of a wallet's peak. Most of that was not the ledger's
work: net/http gives each call goroutines, contexts, channel hops and system calls of its own. The goal was 30 µs in all over HTTP/2 with TLS, and 50 over HTTP/1.1.
[The pipeline](call-pipeline.md) is the other half of this change.

## The floor

A call in its own packet needs one `recv`, one `send`, a share of an `epoll_wait`, and one TLS record each way. On loopback the `send` includes the kernel's delivery to
the client. In the final profile of an echo, those system calls take about 10 µs and TLS 3. A thread's wakeup costs more than all of that on a virtual machine, so
the floor exists only if calls share wakeups.

## Libraries

An echo of 110 bytes with TLS, at 15,000 calls a second on 192 connections, each call in its own write. The server had 3 cores of a busy 32-core AMD EPYC host. Each figure is one run
of 3 s in CPU time per call, and repeats differed by up to 15%. `h2load --rps` sends in bursts every 10 ms, which hides the wakeups. So a small program also sent the calls evenly spaced.

| Server | Protocol | h2load, µs | Evenly spaced, µs | Why not |
| --- | --- | --- | --- | --- |
| net/http | HTTP/2 | 110 | 122 | |
| grpc-go 1.85 | gRPC | 63 | 109 | No JSON or HTTP/1.1. A goroutine for each open call |
| net/http | HTTP/1.1 | 41 | 94 | |
| fasthttp 1.68 | HTTP/1.1 | 31 | 49 | No HTTP/2. A waiting call blocks a goroutine, so an answer is one more wakeup |
| nbio 1.6.8 | HTTP/1.1 | 45 | 71 | No HTTP/2. It needs its own fork of crypto/tls |
| gnet 2.10, with no parser and no TLS | | 16 | | No TLS or HTTP. This server took 20 to 22 in cleartext, with the parser |
| This server, first version | HTTP/2 | 26 | 46 | |
| | HTTP/1.1 | 25 | 52 | |
| This server through its adapter to `http.Handler`, first version | HTTP/2 | 49 | | |

No library offers HTTP/2 with callbacks. So `internal/platform/callserver` has the loops and the state of streams, and takes everything else: the framer and HPACK
of `golang.org/x/net/http2`, the request parser and chunk decoder of net/http, and crypto/tls.

## Design

- **One goroutine owns a connection**, with all its streams. `Respond` from another goroutine appends the call to the loop's inbox. Nothing else in the protocols has a lock.
- **A call is recycled only when both its stream and its owner are done.** So a late answer cannot reach another caller, and a flood of resets cannot start more work than the stream limit.
- **crypto/tls does not block** if the connection below it returns a temporary error: it keeps the partial record. Handshakes cannot resume, so each has a goroutine.
- **The socket leaves the runtime's poller**, by `dup` and `close`. Otherwise each packet would still wake a thread there.
- **An idle loop waits in the runtime's poller**, through a second epoll instance that a busy loop disconnects. A blocking `epoll_wait` was rejected on paper: it keeps its processor for up to
  10 ms from the goroutines that the loop has just started. Other systems use `poll(2)`, which `-tags portablepoller` selects on Linux.
- **The chunk decoder of net/http blocks**, so it runs as a coroutine (`iter.Pull`), for chunked requests only.
- **GOAWAY comes twice**, a round trip apart, so that a drain fails no call that was on its way.

## Each change's gain

| Change | Load | Before | After |
| --- | --- | --- | --- |
| Pacing, with raw `recvfrom` and `sendto` (not measured apart) | Echo, evenly spaced, HTTP/2 | 46 µs | 24 µs |
| | The same, answered later by another goroutine | 57 | 24 to 28 |
| | HTTP/1.1 | 52 | 29, and 31 on 19,000 connections |
| Response fields encoded once for each loop, without a dynamic table | Echo: the share of building responses | 8.1 and 8.6% | 2.9 and 3.0%, for 37 more bytes in a response |
| 3 loops on each node instead of 8 | `scripts/benchmark checkout --connections 16`, 4 million accounts, real proofs, 32 cores, three alternating runs: the nodes' cores | 7.6, 7.8, 7.0 | 6.6, 6.4, 6.2 |

**Pacing.** A busy loop polls every 1 or 2 ms, and nothing wakes it in between. That would slow callers who wait for each response, so it needs 32 concurrent calls or
active connections on the loop, and two calls in each interval. It replaces the 2 ms delay of writes in [single-transfer-calls.md](single-transfer-calls.md). The runtime's timers have no shorter
interval than 1 ms. The number of loops now grows with the logarithm of the cores: 2 for 8, and 4 for 32.

With h2load's balance reads against one node of a real cluster (TLS, JSON, sleeping provers, the cluster on 3 cores), nodes and orderers took 38 µs a call above their idle cost
at 19,000 a second on 192 HTTP/2 connections, and 43 µs at 12,000 a second on 12,000 HTTP/1.1 connections. Both were before the last change of the encoder. At 100 calls a second, no
connection ever shares a write. The limit of 20,000 descriptors on that machine allowed a node no more than 12,992 connections.

| Where the node's time went in that HTTP/2 run, roughly | Share |
| --- | --- |
| `send`, with the delivery to the client | 24% |
| `recv` and `epoll_wait` | 7% |
| TLS | 8% |
| Frames and HPACK | 22% |
| The gateway | 12% |
| The scheduler | 9% |
| The shards' loops, the read rounds and the rest | 18% |

## What went wrong

- I took the first version's 26 µs under h2load for the floor. Evenly spaced calls cost 46.
- The first limits bounded one connection, as net/http's do. Admission stops counting a call when it fails, so 200 connections with a valid token that read nothing took a node with
  a budget of 400 MiB to 848 and 956 MB. Refusing new streams would not have been enough, since each new connection gets thousands into one batch. Each loop now resets errors that wait for
  their peers above 32 MiB. Floods of pings, resets, static files, anonymous calls, unread calls and large headers from 200 connections then peaked at 339 to 391 MB, and `/readyz` always passed.
- A refusal before the end of the body was followed by `RST_STREAM(NO_ERROR)`, as RFC 9113 allows. curl 7.88 reports that as a broken stream and drops the response. A permanent error now lets
  up to 64 MiB arrive. A temporary one gives no window, and resets the stream after a second.
- Admission charged a call only the text of its headers. 1,900 empty ones cost a peer a byte each and took about 90 KB, for a charge of 6. Each field now has a fixed cost too, and `:authority` a limit.
  A query of up to 64 KiB is still not charged, on a call that counts as 24 KiB.
- The parser of net/http drops one of two headers that disagree about the end of a body, so the rest was served as a request. Such a head is now refused.
- Raw system calls hide the order of a test's writes and the server's reads from the race detector, so race builds use package `syscall`.

- Those floods used 200 connections, and a node admits one for each 96 KiB of a quarter of its budget. With 300 connections without a token, each held 740 KB with 16,000 empty HTTP/1.1
  headers and no body, 234 KB with an incomplete HPACK string, 151 KB after a complete one, and 197 KB with unread answers to pings. The last also took 1.6 GB of kernel buffers, with the clients' side,
  which a cgroup would count. HTTP/1.1 now counts 32 bytes for each field, as HTTP/2 does. A loop closes unauthenticated connections above 64 KiB once those have 32 MiB, and `TCP_NOTSENT_LOWAT`
  keeps their output out of the kernel. Closing every unauthenticated connection that stops reading failed a legitimate full-duplex upload. A peer with a token can still fill the buffers of its connections.

## Connections above the limit

A new connection used to close the oldest unauthenticated one, often itself, before any request. An eighth of the limit is now spare, and cannot become authenticated. Calls there
are refused with a hint, health checks and an operator's calls pass, and the connection ends after a response. A burst can exceed the spare ones too, so the listener waits for young connections to leave while
the kernel queues the rest. That wait has a budget of 1 s, plus 1 ms for each connection: a flood of silent connections cannot bring accepting below 1,000 a second.

## Checks

- h2spec with `--strict` passes 146 of 146, with callbacks and through the adapter, against an echo on loopback. `TestServerPassesH2spec` repeats that with callbacks and TLS, in half a second.
- A node with a budget of 400 MiB under `ulimit -d 800000` took four floods of 1,100 cleartext connections without a token: many fields in two sizes, pings, and an incomplete field. It peaked at 446 MB
  resident, and `/readyz` and a payment passed after 3 s of each. No cgroup was tried, so kernel memory was not capped.
- `TestHandlersBehaveAsWithNetHTTP` compares the adapter with net/http. `FuzzInput` has 400 seeded inputs, and 55,000 more under `go test -fuzz` found nothing.
- curl (HTTP/1.0, 1.1 and 2, chunked, with `Expect`), grpcurl and Node's `http2` and `https` ran by hand against a node. The tests run grpc-go, Chromium, HAProxy and nginx.

## Not done

- A connection stays on its first loop. One connection therefore gets at most one core, and two busy ones can share a loop while another is idle.
- The parser of net/http takes a tenth of an HTTP/1.1 call, mostly in allocations.
- An interval of always 1 ms should take up to 2 ms off a read at the peak, but is not measured on a cluster. An echo at 15,000 calls a second on 16 connections then cost 18.7, 17.0
  and 17.3 µs instead of 19.0, 16.4 and 14.6. A node's timer slack of 1 ms lengthens either interval.
