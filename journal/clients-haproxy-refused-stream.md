# Behind HAProxy, a paid transfer was reported as refused

**Found by** an independent test of the clients.

**Symptom.** A rate-limited token paid through the shipped HAProxy configuration while nodes were killed or paused. Each ID was submitted
once. 46 of 1,384 transfers that the SDK reported as refused were final.

**Cause.** HAProxy ends an HTTP/2 call that has no response yet with `REFUSED_STREAM`, which means "not processed", although a node has it.
net/http then replays the call inside `RoundTrip`, as does curl. The second node refused it, and the SDK knew of no earlier attempt.

**Fix.**

- The SDK removes `GetBody` from every request, so net/http cannot replay one. It says so in the header `Pollard-Replay: never`.
- Both shipped load balancers mark every other request with `Pollard-Replay: possible`. For such a submission a node answers
  `STATUS_UNKNOWN` instead of a temporary refusal, with the same reason and hint, and `unavailable` instead of `resource_exhausted`.

**Other libraries that resend**, by reading: grpc-go reaches only a node's own gRPC port, whose `REFUSED_STREAM` is true. A relayed request has
no `GetBody`.

**Rejected**, without a run. Serving only HTTP/1.1 ends gRPC, and libraries also replay after a reused connection closes. Passing HTTP/2
through in TCP mode has that second gap too, and balances connections instead of calls. Looking up the ID before a refusal misses a paused
node that forwards the original later.

**Cost.** Clients without the SDK see `STATUS_UNKNOWN` for overload behind a load balancer, unless they send `never`.

**Tests.** `TestRefusedStreamOfAnExecutedCallLeavesItInDoubt`, `TestPossibleReplayGetsNoTemporaryRefusal`, and the header in the
scenarios `HAProxy` and `Nginx`.
