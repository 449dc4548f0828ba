# HAProxy passes connections on instead of calls

**Problem.** The HAProxy file had 12 backends, and counted commas in request bodies to choose between them. Four fixes had each worked around HAProxy 2.6's HTTP mode:
[an unread response blocks a shared connection](clients-haproxy-slow-reader.md), [a burst opens a connection for each call](clients-haproxy-http2-burst.md),
[an aborted message looks complete](clients-haproxy-truncated-response.md), and [`REFUSED_STREAM` is sent for an executed call](clients-haproxy-refused-stream.md).
A burst of lookups still failed the health checks, which ended every client's calls.

| Option | Verdict |
| --- | --- |
| HTTP/1.1 to the nodes for every call | Each open call needs a handshake, so every burst is the known issue. Not run again |
| One shared HTTP/2 pool, with a small window | By reading: 2.6 returns the window when it buffers the data, so a node cannot see the slow reader |
| TLS passed through | Every node's certificate would need the load balancer's name, and the node could not tell a possible replay |
| **TCP mode, with TLS on both sides** | Flow control, resets and lengths go from end to end, so all four faults are gone |

TCP mode cannot set `Pollard-Replay`, and would never move a connection to a node that has returned. The node does both for a connection with the ALPN name `pollard-tunnel`.
An earlier node refuses that name, so the new file cannot lose the mark unnoticed.

**The first version was worse under a burst of connections.** HAProxy spends about 4 ms on the two handshakes of a connection, and runs handshakes in one queue. The checks' own
handshakes waited in it, all nodes went down, and the closed connections came back as the next burst. The checks now have no TLS: the API port answers the two health
paths in cleartext. A connection's timeout rose from 1 to 20 s for the same reason.

Receipt lookups with h2load, HAProxy on one core and the cluster on two, one run each. The figures are failed calls.

| Burst | 12 backends | TCP mode, checks with TLS | TCP mode, checks without |
| --- | --- | --- | --- |
| 100 calls on 1 HTTP/2 connection | 100 | 0 | 0 |
| 1,000 calls on 10 | 1,000 | 0 | 0 |
| 20,000 calls on 10, 20 at a time each | 160, with 1.34 s of CPU | 0 | 0, with 0.37 s |
| 100 HTTP/1.1 connections | 100 | 99 | 0 |
| 500 | 500 | 500 | 0 |
| 1,900 | | | 0, in 7.4 s |

**Three backends remain, not one.** They treat calls alike and differ only in their checks: short, long, and liveness. HAProxy sets a check's path and its answer's timeout for a
whole backend, and has one level of backup servers. One backend would have to give up the 200 ms failover, or the service on slow machines or without an ordering leader.

**Costs.** A client's connection stays on one node for up to two minutes, also in a tier with long checks. A node with an invalid certificate passes the checks, and each of its connections
is then retried on another. A client that opens a connection for each call pays two handshakes.

Only HAProxy 2.6.12 was run. nginx's file is unchanged: it has a connection for each open call, and passes the same scenario.

A new connection costs HAProxy about 4 ms of CPU time, so clients should keep theirs open.
