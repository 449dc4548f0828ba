# Behind HAProxy, one slow reader blocked other tokens' payments

**Found by** an independent test of the clients.

**Symptom.** Three `pollard watch --via-proxy` wrote to pipes that nobody read. 90 of 240 payments of another token got no answer within 5 s,
and that lasted for two minutes. The nodes ran the payments, and `status` showed no problem.

**Cause.** `http-reuse always` put all clients' calls on a few HTTP/2 connections to each node. HAProxy 2.6 stops reading a whole connection
while one stream's buffer is full. The node's reset of the slow reader waited behind the same data.

**Fix.** `http-reuse safe` shares a connection only among the calls of one client connection. That alone would still let a program's unread feed
block its own payments, so the four streaming methods go to backends with `max-reuse 0`. Those track the checks of the other backends:
a stream on a paused node had ended 0.6 s later. nginx does not have the fault, since it calls the nodes in HTTP/1.1.

**That fix caused a regression.** HTTP/1.1 clients cost a TLS handshake with a node for each open call, and at 200 payments a second 183 to 329 of 1,000
were not final (before: 0 to 38). The handshakes saturated HAProxy, its 60 and 100 ms checks timed out, and `shutdown-sessions` ended the open calls
(termination state `D`: a 502, a 503 or a closed connection). Their replacements needed more handshakes.

**Second fix.** Small JSON calls of `CreateTransfers` and `GetAccounts` share HTTP/2 connections again. A short list of invalid elements has a long response,
so the commas are counted too: at most 21 elements keep the response within HAProxy's 16 KB buffer (12 KB was the longest of five trials). The other calls of HTTP/1.1 clients use pooled
HTTP/1.1 connections. `http-reuse` is set for a whole backend, so this costs six more backends.

**Measured.** 1,000 JSON calls at 200 a second on a newly started HAProxy, in alternating runs. HAProxy had one core, the client another and the cluster four,
on a machine with other load.

| Client | Failed calls, original | First fix | Second fix | Connections opened to nodes, original | First fix | Second fix |
| --- | --- | --- | --- | --- | --- | --- |
| Payments, HTTP/2 | 0 | 0 | 0 | 3 | 6 | 3 |
| Payments, HTTP/1.1 keep-alive | 0, 0, 168 | 87, 48, 796 | 139, 0, 0 | 3 to 7 | 343 to 1,263 | 3 to 6 |
| Payments, a connection for each | 183, 109, 79 | 999, 510, 998 | 202, 81, 99 | 6 | 1,333 to 2,176 | 6 to 7 |
| `ListHolds`, a connection for each | 0 | 801 | 30 | 3 | 1,810 | 65 |

With keep-alive, HAProxy used 2.1 s, 4.0 to 4.6 s and 2.0 to 2.5 s of CPU time. Every run with a failed call, with any of the files, had checks that timed out.
That weakness of the short checks on a busy machine remains. Larger or binary payments in HTTP/1.1 still need a handshake each while the pool grows.

**Failed attempt.** Pooled HTTP/1.1 alone. A payment stays open until it is final, so the pool grew by 323 to 369 connections, the checks timed out,
and 103, 114 and 183 payments failed, against 0 in the two neighbouring runs of the original file.

**Rejected**, without a run.

| Option | Why not |
| --- | --- |
| Isolate only the streams | A statement page or the receipts of a batch also exceed the buffer |
| A different `sni` for each stream, instead of three more backends | HAProxy then verifies that name instead of `verifyhost` |

**Test.** The scenarios `HAProxy` and `Nginx` keep calls of four clients open, with every streaming method of the API, and require a separate connection to a node for each.
`HAProxy` also requires new HTTP/1.1 clients to reuse connections, in HTTP/2 only within the limits of a small call.

The finder's case with three unread feeds passes, also through nginx. With three unread exports of 3 million accounts on shared cores, 15, 0 and 8 of 240 payments
still had no final receipt (before: 83), and 0 in one run with the readers on the nodes directly. The 8 began within 0.5 s. Their cause is not known; a failed
health check, which ends a node's open calls, would fit. After the second fix, one run with the feeds and one with the exports each had 0 of 240.

## An early refusal of a large request

A node refuses a bad token without reading the body. With 1.5 MB over HTTP/2 through HAProxy, curl then reported a stream reset (`CANCEL`) and no status in 18 of 20 calls
before this change and 19 of 20 after it. Go's client got the whole 401 in 40 of 40, and curl in 20 of 20 with HTTP/1.1, through nginx, or with 1,000 transfers.
So the node's response does reach HAProxy, which cancels the client's unfinished upload. The call has had no effect, and a resend is safe.
It is not changed: a node would have to read the bodies that admission leaves unread on purpose.
