# Behind HAProxy, one slow reader blocked other tokens' payments

**Found by** an independent test of the clients.

**Symptom.** Three `pollard watch --via-proxy` wrote to pipes that nobody read. 90 of 240 payments of another token got no answer within 5 s,
and that lasted for two minutes. The nodes ran the payments, and `status` showed no problem.

**Cause.** `http-reuse always` put all clients' calls on a few HTTP/2 connections to each node. HAProxy 2.6 stops reading a whole connection
while one stream's buffer is full. The node's reset of the slow reader waited behind the same data.

**Fix.** `http-reuse safe` shares a connection only among the calls of one client connection. That alone would still let a program's unread feed
block its own payments, so the four streaming methods go to backends with `max-reuse 0`. Those track the checks of the other backends:
a stream on a paused node had ended 0.6 s later. nginx does not have the fault, since it calls the nodes in HTTP/1.1.

**Cost.** 200 single JSON payments a second for 5 s on a newly started HAProxy, three alternating runs of each. The client, HAProxy and all
processes shared four saturated cores with other work, so the times are pessimistic. Connections to the nodes include the health checks.

| Client | Peak connections, before | After | p50 in ms, before | After | Not final of 1,000, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| HTTP/2 | 9 to 10 | 10 to 16 | 686 to 775 | 668 to 898 | 0 | 0 |
| HTTP/1.1, keep-alive | 14 to 16 | 442 to 571 | 663 to 827 | 878 to 2,325 | 0 to 38 | 183 to 329 |
| HTTP/1.1, a connection for each call | 15 to 27 | 534 to 583 | 900 to 982 | 1,815 to 2,034 | 118 to 248 | 90 to 750 |

HAProxy's CPU time was unchanged for HTTP/2, and 2 to 4 times as high for HTTP/1.1. The failed calls were not classified.

**Rejected**, without a run.

| Option | Why not |
| --- | --- |
| Isolate only the streams | A statement page or the receipts of a batch also exceed the buffer |
| Keep sharing for small `CreateTransfers` requests | It would remove most of the cost, but a short list of invalid elements has a long response |
| A different `sni` for each stream, instead of three more backends | HAProxy then verifies that name instead of `verifyhost` |

**Test.** The scenarios `HAProxy` and `Nginx` keep calls of four clients open, with every streaming method of the API, and require a separate connection to a node for each.

The finder's case with three unread feeds passes, also through nginx. With three unread exports of 3 million accounts on shared cores, 15, 0 and 8 of 240 payments
still had no final receipt (before: 83), and 0 in one run with the readers on the nodes directly. The 8 began within 0.5 s. Their cause is not known; a failed
health check, which ends a node's open calls, would fit.

## An early refusal of a large request

A node refuses a bad token without reading the body. With 1.5 MB over HTTP/2 through HAProxy, curl then reported a stream reset (`CANCEL`) and no status in 18 of 20 calls
before this change and 19 of 20 after it. Go's client got the whole 401 in 40 of 40, and curl in 20 of 20 with HTTP/1.1, through nginx, or with 1,000 transfers.
So the node's response does reach HAProxy, which cancels the client's unfinished upload. The call has had no effect, and a resend is safe.
It is not changed: a node would have to read the bodies that admission leaves unread on purpose.
