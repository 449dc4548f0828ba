# The TypeScript SDK trusted a revoked node

**Found by** a review of the manual's "Differences from the Go SDK", and shown by an independent test: a server with a replaced node's certificate got the client's token, and could have answered with false receipts.

**Cause.** The SDK ignored the revocations in `GetRouting`.

**Fix.** `revocations.ts` has the rule of `pki.Revocations`, and runs in each TLS handshake. Three further ways around it had to be closed:

- An open connection outlives the revocation. Each node remembers its connections' certificates, and a newer configuration closes those that it revokes.
- Node.js skips `checkServerIdentity` when it resumes a TLS session, which the agent of `via_proxy` does by default. It now caches none.
- The SDK asked only nodes with open calls for the routing. A revoked node that leads the caller's shards would have been the only source. A busy client now asks every node once a second.

**What remains,** in both SDKs: a client that starts knows no revocation until its first answer, so its first request can go to a revoked endpoint of `client.json`.

**Cost.** One small call for each node and second, while calls are open.

**Test.** `sdk/typescript/test/connections.test.ts`, for each kind of revocation, directly and with `via_proxy`.
