# The code against its libraries' contracts

The code was read against etcd raft v3.7.0, Pebble v2.1.7, Connect v2.2.0, `net/http` of Go 1.26 and
minio-go v7. Raft, Connect, `net/http`, minio-go and Pebble's `vfs` were compared with their source; the Pebble database with
its documented contracts only. The peer transport, the backup format and the store's own recovery were not part of this review.

No finding loses data or gives a wrong answer.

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
