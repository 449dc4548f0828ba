# Callers of a slow, silent or stopping node

## Problem

A node fsyncs its position before it exposes a block. With its disk capped at 20 operations a second, its callers waited 4 to 5 s for
receipts and 2 s for reads, even after its shards had moved away, and `/readyz` passed. The SDK needed 0.5 s to leave a silent node,
twice the whole allowance for that fault. A stopping node refused calls at the same moment as it failed `/readyz`.

## Where to relay

| Option | Outcome |
| --- | --- |
| Expose blocks before the fsync | Rejected: orderer recovery relies on that fsync |
| Only fail `/readyz` | Does nothing for a caller with one endpoint |
| Relay `Submit`, `Lookup`, `Query` and `ReadIndex` over the peer transport | Not built. The handlers read the node's own view in many places, and each would have to accept a height above it. Streams would need their own flow control |
| Reverse-proxy the whole call to the peer's public endpoint | Kept. `httputil.ReverseProxy` brings streams, deadlines, cancellation and every protocol, and the peer checks the token |

The price is that a node may not reach or trust a peer's public endpoint. So it relays only to peers whose `/readyz` it has just fetched over the
same connection, and otherwise serves the call itself. That probe also keeps it from choosing a peer that is slow or stopping.

- **Open streams end** when relaying starts. Ending them after their open batches, as a shutdown does, would hold the caller for the 4 to 5 s that
  relaying is meant to save. A resend is safe, and finds the same pending operations.
- **The first version followed the list of faster peers**, which empties at the first fast sample. Each restart of the relay ends all streams, so it now
  follows the damped condition and keeps the last list.
- **A relayed stream outlived the relay.** Fifty seconds after a node had been slow, the SDK's stream to it stalled for 3 s when another zone was cut off: it was still relayed
  there. Streams now end with the relay, and all calls end when their peer is impaired.
- **The gRPC port does not relay.** It answers `unavailable` at once.

## The SDK

It probed after 150 ms of silence and left after 450 ms. It now probes after 60 ms, and leaves when the probe has waited another 60 ms plus two round trips
while another node answers. That wait doubles after a slow answer and decays, with the detector that the nodes use, so a busy node is not left repeatedly.
At first it decayed only during probes and could reach 1 s, which gave a paused node an excess of 953 ms on separate machines. It is now at most 200 ms.
Against a fake cluster, a transfer whose node paused was final after 194 to 357 ms, including one scripted refusal.

`GetRouting` was charged to the token's share for payments. Under overload the probe was then refused and delayed, and a healthy node looked silent.
It now counts as administration.

A push signal on the stream for a stopping node was not needed: the SDK probes every busy node at least every 720 ms, and the node serves for a second
after its handover.

## Behind an HTTP proxy

nginx's `proxy_pass` speaks HTTP/1.x to the node, so neither gRPC nor a bidirectional stream passes. `via_proxy` uses unary Connect calls, and never
marks its only endpoint as unavailable, since the next call may reach another node.

A proxy on loopback cannot be told from a local caller: HAProxy in TCP mode adds nothing. `/metrics` on the API port therefore needs a token.
The monitoring port has no tokens, since provers do not know them. There a request with a forwarding header, a foreign `Host` or HTTP/1.0 is no longer local.

A proxy that adds nothing still reaches it, so I checked what it shows. The metrics are counts and durations by shard, method and cause. Profiles and traces have
function names only, except `goroutine?debug=2`: it prints each frame's arguments, which include account IDs and amounts. That form is now refused.
