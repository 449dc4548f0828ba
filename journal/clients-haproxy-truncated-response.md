# Behind HAProxy, a truncated response was taken as complete

**Found by** an independent test of the clients. 1a356d4 has it too.

**Symptom.** A node went silent while it sent a response of over 4 KB. With `via_proxy`, `pollard statement` exited 0 with 0 of 3,000 rows, or
failed with the permanent `invalid_argument`. With pauses alone, 2 of 1,449 statements were short and exited 0.

**Cause.** HAProxy 2.6 ends an aborted HTTP/2 message with `END_STREAM`, like a complete one. Connect's unary forms have no framing, and net/http
adds `Content-Length` only to a body that fits in its buffer. The empty body, and any prefix that ends between two fields, is a valid binary message.

Requests had the same fault. When a client aborted an HTTP/2 request that had no `Content-Length`, the server behind HAProxy read a normal end of
the body. The SDK always sends the header, but other Connect libraries need not.

**Fix.**

- A node sends `Content-Length` with every unary Connect response. net/http reports a shorter body, and the SDK, 1a356d4's too, resends the call.
- The SDK trusts no HTTP/2 response without that header, as from an older node. It checks that JSON is complete. After a binary one it resends
  the call, and uses gRPC-Web for that endpoint's unary calls from then on.
- The HAProxy configuration passes a binary request without `Content-Length` to the node in HTTP/1.1, where an aborted body lacks its last chunk.
  A small one [gets the header](clients-haproxy-http2-burst.md) instead.
- The TypeScript example resends after its library's "protocol error", which has the code `InvalidArgument`, and the Python one after incomplete JSON.

**Not affected**, by reading: gRPC, gRPC-Web and streams have framing, and the SDK resends after a missing end. Nodes do not compress. A prefix of
JSON does not parse, and the live page reports that as `unavailable`. The relay passes the header on and aborts a message that it cannot finish.
The readiness and liveness checks read no body.

**Rejected**, without a run. gRPC-Web for every call through a proxy changes what working proxies see. JSON as the fallback makes requests larger, so a
valid batch could exceed the size limit. A node that refuses binary requests without `Content-Length` breaks conforming clients.

**Cost.** Against older nodes, a client resends the calls that are open at its first large response. Large binary calls without `Content-Length` each take a
pooled connection from HAProxy to a node. An installed haproxy.cfg needs the new line. 1a356d4's SDK with 1a356d4's nodes keeps the fault.

**Tests.** `TestUnaryConnectResponseHasContentLength`, `TestTruncatedResponseIsRequestedAgain`, and `requireAbortedRequestFails` in the scenario `HAProxy`.
On real processes, with a partition after the headers and after 50,000 bytes, 6 of 6 commands printed every row in each pairing: both sides new,
1a356d4's commands with new nodes, and new commands with 1a356d4's nodes.
