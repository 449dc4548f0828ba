# The code against its libraries' contracts

The code was read against etcd raft v3.7.0, Pebble v2.1.7, Connect v2.2.0, `net/http` of Go 1.26 and
minio-go v7. Raft, Connect, `net/http`, minio-go and Pebble's `vfs` were compared with their source; the Pebble database with
its documented contracts only. The peer transport, the backup format and the store's own recovery were not part of this review.

No finding of that first review loses data or gives a wrong answer. A [second review](#second-review) covers the later changes.

## Fixed

| Library | Contract | Mismatch | Fix |
| --- | --- | --- | --- |
| `net/http` | `ReadHeaderTimeout` and `IdleTimeout` do not cover a body, and the server drains the body of a refused HTTP/1.1 request | A caller without a token could hold a connection for ever with half a body | A deadline for HTTP/1.1 bodies, with a test that it does not end a long call |
| `net/http` | A body must not be read after the handler returns | The submit stream left its receiving goroutine blocked in the body. Today's HTTP/2 server tolerates that | The handler closes the body and waits |
| Connect | An oversized message is `resource_exhausted`, as an overload is | The SDK would resend a lookup above 4 MiB until its timeout | Reads get the size check that submissions had, with a test |
| minio-go | Timeouts and retries end at the response headers | A connection that broke in the middle of an object failed a whole restore, and one that stalled hung it | A timeout for each MiB and three attempts; the retry has a test |
| Pebble `vfs` | `File.Write` may modify its argument, and `MemFS` does under the race detector | `disk.WriteFile` offers it as an `io.Writer`, and `bufio` passes large slices through. The real file system never modifies them | Stated on the function |

## Open

- **Pebble** reports a format version that it does not know as a plain error, which the orderer classifies as damage and
  quarantines. The version in `IDENTITY` is checked first, so it must be raised whenever `FormatMajorVersion` is.
- **Raft's** warnings and errors are logged at debug level, and Pebble's write stalls appear only as slow log writes.

## Checked without a finding

- **Raft.** With `AsyncStorageWrites`: no `Advance`; responses follow the fsync, also those of a message that needs no write of its
  own; a snapshot is synced although `MustSync` ignores it; the commit index is raised to `Applied` at the start; compaction stays at or
  below raft's applied index. Followers never tick, so `MsgForgetLeader` has to end their lease, and it does. `ReadIndex` is safe,
  batched and retried. In v3.7.0 its heartbeat context is a counter that restarts in each term, which is sound here because no orderer
  leads one term twice. `ReportSnapshot` is repeated. `ApplyConfChange` evaluates the commit index at once, and each intermediate
  configuration of `resetProgress` needs at least three real acknowledgements. Raft never calls `Logger.Fatal`.
- **Pebble.** `Fatalf` never returns; no synced batch is empty; the format is named; iterators and snapshots are closed and their
  errors read; no value outlives its iterator; commits are off the raft loop.
- **Connect.** A response that is cut in a prefix, a message or a handshake is `internal`, `unknown` or `unavailable`, all of which
  the SDK retries. The WebSocket handler is mounted but off. A bidirectional call over HTTP/1.1 gets 505. An unknown method never
  reaches the interceptor, which has no policy for it. The codecs keep no buffer. The SDK closes a cancelled stream.
- **minio-go.** A truncated object is `io.ErrUnexpectedEOF`; `GetObject` reports errors at the first read; a cancelled listing ends
  silently, which the code checks; uploads carry an MD5; credentials come from the environment only.

## Second review

It covers the changes after b282e22. grpc-go v1.85.0's transport and streams, Connect's call paths, raft's status and apply rules and
Pebble's flush were compared with their source; `x/net/http2` and `crypto/tls` with their known contracts and by tests only. The object
store client had not changed. Each mismatch below has a test that failed before its fix.

| Library | Contract | Mismatch | Fix |
| --- | --- | --- | --- |
| grpc-go | Every call of an `UnknownServiceHandler` is bidirectional | A unary call with two requests ran the first and ignored the second; with none it was `unknown` | Both are `unimplemented` without an effect, as in Connect |
| grpc-go | A failed `RecvMsg` writes the call's status at once | A batch above 4 MiB cut off the receipts of the stream's open batches, against docs/api.md | Request streams read the transport's stream. Its two methods are not stable API; a higher limit for grpc-go would only have moved the failure |
| grpc-go | It answers 415 to anything but gRPC | A proxy on Node's `http2` module has grpc-go's empty `SETTINGS`. Against a cluster, JSON after gRPC got 415 | The user agent must match the `SETTINGS`, and for grpc-go the header block must be what Go's HPACK encoder produces. The same proxy now gets 200. grpc-js is that module, so it lost the cheaper server |
| Connect | A transport sends `CallInfo`'s request headers, and fills in the response's headers and trailers | `Client.Call` silently dropped all three | Copied, with `-bin` values recoded |
| Connect | A transport marks its errors as remote, or a caller's own handler publishes their text | Connection errors, which name the node, were not marked | Marked |
| `crypto/tls` | `VerifyConnection` describes one connection | The SDK kept only an endpoint's newest certificate. Behind a load balancer, connections to a revoked node went on getting the token | A certificate for each connection |
| Pebble | | The checkpoint moved to a file under the same format version. An older release would see a gap in the log and quarantine it, on every orderer of a rollback | `IDENTITY` has version 2, which it refuses |

Cost, in CPU seconds for 96,000 single gRPC calls, in three pairs of simultaneous runs on a shared machine: nodes 22.4 / 21.8 / 19.5 before and
22.9 / 22.0 / 19.7 after; the generator 16.7 / 17.0 / 14.9 and 17.4 / 17.2 / 16.1. grpcio 1.51 still reaches grpc-go. grpc-java was not run again.

### Reads from raft's status are linearizable

A round starts after the read. A majority then reports term T, and the leader of T, which has applied an entry of T, reports commit index C.
Take an entry that any node exposed before the round started, committed in term U.

- U < T: the leader has it, before its own first entry, which is committed. So its index is below C.
- U = T: only that leader commits in T, and `BasicStatus` returns its live commit index, which precedes every follower's.
- U > T: a majority had durably entered U before the round, and one of them reported T later. Within one incarnation a term never decreases. A later
  incarnation is silent until it has a floor, and each source of a floor gives it a term of at least U: all five orderers include an intact disk of that
  majority, three recovered peers include one of its two other members, and a new era is above all terms. So this case cannot occur.

No clock or lease is involved, so a leadership transfer is an ordinary election. A pre-vote changes no term. With asynchronous writes the reported
term may be ahead of the disk's, but never behind it, and only "not above T" is used. A losing candidate of T counts like any follower. A round that spans
a change of era can return a superseded C, which is too high and only delays the read. Replies are matched by request IDs that start at random, and counted
once per orderer. The voters never change. The argument needs the documented fault model: two failed disks, and one process per name.

### Checked without a finding

- **Checkpoint file.** With `AsyncStorageWrites`, raft hands out only stable entries, and none during a snapshot's write, so a checkpoint never precedes
  its entries. Entries are deleted only after the file and its directory are synced. A stale file loses to a peer's newer snapshot by index. A new test
  loses power before each of about 90 file operations of checkpoints, compactions of the log and real flushes, with none and all of the unsynced data.
- **Pebble.** `AsyncFlush` rotates the WAL and can stall like a commit; it runs on the log writer's goroutine, under the 1 s handover.
  `L0CompactionThreshold` (16) is below `L0StopWritesThreshold` (200), as required.
- **Merged writes.** `Close` discards buffered bytes, which the peer sees as a broken connection. The SDK counts a request as sent before it writes,
  so it never reports such a transfer as refused. A graceful shutdown loses none, since the last write follows the last handler's return: 500 concurrent
  JSON callers on one connection got 1,500 of 1,500 final receipts across a SIGTERM.
- **grpc-go's server.** Tokens, scopes, revocation, rate limits and capacities are in one interceptor that both servers call. A deadline resets the stream,
  after the handler's margin. A dead client is closed after 50 s, against 45 s. Concurrent `WriteStatus` calls are safe.
- **grpc-go's client.** It retries only calls that the server has not processed, and its dialer refuses a second socket. Its transport errors map to
  codes that the SDK retries. With a dialer it ignores `HTTPS_PROXY`, as the SDK always did.
- **Choice of server.** It reads at most 1 MiB for at most 10 s, TLS handshake included, on the connection's own goroutine.

### Open

- A response of up to 16 KiB leaves grpc-go's handler before it is written. A token holder that withholds flow control can hold 256 MiB for each connection
  outside the limits on open calls. grpc-go also renews a connection's window on arrival, so only the 2 MiB of each stream bounds unread requests.
- A client with a library's `SETTINGS` gets them acknowledged only with its first request, or after 10 s. No client that was tried waits for that.
- A proxy that announces zero concurrent streams and forwards grpc-java's user agent without a forwarding header would still be taken for grpc-java.
  `application/grpc+json` after binary gRPC on a library's connection is decoded as binary.
- The SDK sends a stream's headers when it opens the stream, not at the first `Send`, and grpc-go replaces `User-Agent`. Error details, which the API
  does not use, are not carried.

## Third review

It covers the changes after 73e1cfb. minio-go's retries, errors and puts were compared with its source, and S3's conditional puts with AWS's reference. HAProxy and
nginx ran in front of fake nodes. Raft, Pebble, `httputil.ReverseProxy` and ALPN were read against their known contracts only, and no real S3 or NFS server was used.
Each mismatch below has a test that failed before its fix.

| Library | Contract | Mismatch | Fix |
| --- | --- | --- | --- |
| HAProxy, nginx | A retry after a 503 or a lost response returns only the last node's answer | A client that sent a transfer once could get a refusal, which means "no effect", after the first node had executed it | Only a call that no node has received is retried |
| nginx | Each status in `proxy_next_upstream` counts as a failure of the server | Two calls that got 503 marked all three nodes as failed for 1 s, for every caller | Only a failed readiness check counts |
| S3 | A conditional put gets 409 during a concurrent one, and must be repeated. minio-go does not | The loser of a race for a manifest got a storage error instead of `ErrConflict` | Three attempts |
| `context` | A context belongs to one caller | Readers of one range shared a request, so the first one's cancellation or deadline failed the others | They load it again |

**Proofs.** A prefix orders only headers that the proof names from its first on, the orderers limit their total weight, and the signer re-executes every block of the
run, also after resuming. Wrong intermediate values give no valid proof, so resuming saves no work. `TestLeaderChangeRepeatsNoWork` passes without disabling probes and
moves, so it no longer does. The ranking test has a latency bound again: in four seeds the slowest of 160 blocks took 203 to 219 ms, against 280 ms on the slower prover.

### Open

- minio-go reports any 404 without an XML body, such as a proxy's, as `NoSuchKey`, which the location takes for a missing object.
- A range past the end of a truncated object is an ordinary error, not `ErrDamaged`. Read-back hashes whole objects, so it still finds the damage.
