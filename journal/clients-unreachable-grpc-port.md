# An unreachable gRPC port blocked cancellations, freezes and creations

**Found by** an independent test of the clients.

**Symptom.** With `--grpc-listen` on another interface than the endpoint's, payments and `pollard status` worked, but `cancel`,
`account freeze` and `account create` failed after their whole timeout.

**Cause.** The SDK sent each unary submission of one element to the advertised port. Only the API port was probed, so nothing fell back.

**Fix.** The optional port is used only after it has answered a probe of its own, and until a call on it fails. Meanwhile calls use the API port.

**Cost.** A client's first small calls to each node use the API port.

**Test.** `TestUnreachableGRPCPortIsNotUsed`.
