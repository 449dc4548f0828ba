# Behind HAProxy, a burst on one HTTP/2 connection ended every client's open calls

**Found by** an independent test of the clients. It is a regression of [the fix for slow readers](clients-haproxy-slow-reader.md).

**Symptom.** After 12 idle seconds, a Node.js client sent 100 payments at once on one connection. HAProxy opened 40 to 104 connections to the nodes, its checks timed out,
and up to 100 of the payments and 7 of another client's 30 failed. 1a356d4's file opened 1 to 4. Nothing was paid twice.

**Cause.** With `http-reuse safe`, HAProxy 2.6 appears to put no second call on a connection during its handshake. Only JSON calls with a `Content-Length` went to the
backends with `http-reuse always`. Node.js sends no such header, and gRPC and the SDK are binary.

**Fix.** HAProxy waits for the body of such an HTTP/2 call, and adds `Content-Length` if it has at most 1,024 bytes. Small binary calls of `CreateTransfers` and `GetAccounts` are
shared too. Their responses stay bounded: the bytes that can begin a transfer are counted, and an account ID takes at least one byte.
The header cannot make a truncated request look complete: of 300 requests that were aborted during the wait, none reached the server.

An independent test of this fix filled HAProxy's buffer with a URL of 14.3 KB, which the limit on headers does not count. A whole request of 900 bytes then failed with `REFUSED_STREAM` (5 of 5), and paid nothing.
The URL has a limit now, and `requireWholeSmallRequests` sends such a request and an aborted one.

**Measured.** The finder's three bursts opened 4, 2 and 0 connections, and no call failed. With unread feeds 0 of 240 payments failed, and with paused streams 0 of 250.

**Still open.** A burst of other calls, such as large batches or `GetTransfers`, takes the unchanged path, and so opens a connection for each call that arrives during the first handshake.
Their responses have no bound, so sharing them would let a slow reader block other clients again. `checkBurstSharesConnections` shows this as an expected failure.

**Rejected**, without a run. A longer `pool-purge-delay` does not help the first burst, and keeps dead connections. A higher `tune.h2.max-concurrent-streams` lets a burst open more connections.

**Cost.** HAProxy buffers the start of these calls, and matches a regular expression against each small binary payment.

**Tests.** `requireSmallCallsShareConnections` and the binary limits of `requireConnectionReuse`, in the scenario `HAProxy`.
