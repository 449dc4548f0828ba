# The peer transport

## Problem

Protocol code sends one-way messages and retries by itself. It needs an authenticated sender, heartbeats that do not wait behind
megabytes of witness, and a dead connection replaced sooner than TCP's backoff would.

## Decision

Length-prefixed protobuf frames directly on mutual TLS 1.3, with two connections per peer, for small and for bulk messages. Streams
over HTTP/2 were not built or measured: they share one TCP connection, and add flow control and replies that no protocol here uses.

- Queues are limited in bytes and drop. A failed connection drops its queue, so a peer that returns gets no backlog of stale messages.
- The receiver acknowledges with one byte, at most every 200 ms. After 1.5 s without one the sender dials again.
- Go's TLS writes each 16 KB record separately. A wrapper joins them into system calls of up to 128 KB.

## Measured

CPU profiles of 10 s under `pollard bench` (64 shards, 40 million accounts, 200,000/s offered and 68,000/s final, on a 32-core EPYC at load average 106):

| Process | Sending | Receiving | Other |
| --- | --- | --- | --- |
| Node | 7.4%, of which 4.3 points are the socket write | 6.0% | proof dispatcher about 4% |
| Prover | | 0.9% | delay function 93%, witness check 2.3% |

Encoding and decoding are each about 2% of a node, so framing without copies was not built.
