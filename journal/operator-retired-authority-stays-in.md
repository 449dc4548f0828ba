# Open connections outlived their certificates

**Found by** an independent test of the operator's tools. 20 s after `retire-authority`, a node with only the old authority's certificate
still paid and created a token, and `status` had no problem.

**Cause.** Only the handshake checked the authority and the expiry, and a connection lasts for as long as it works. The connections
of relayed calls did not even check revocations again.

**Fix.** Both ends of a peer connection verify the certificate again when the trusted authorities change or it expires: the receiver
after each read, the sender at each tick. `status` names a process with an unknown authority as excluded. The relay verifies its
connection at each readiness probe, and starts again with new connections after a failure.

Closing every connection at each reload would have been shorter, but misses an expiry, and makes all peers lose a process at the same moment.

**Cost.** A cluster whose certificates expire now stops at the expiry, not at its next reconnection. A connection that was made before
a correct rotation reconnects once, and keeps its queue.

**Tests.** `TestOpenConnectionsEndWithTheTrustInTheirPeer`, `TestRelayEndsWithTheTrustInItsPeer`.
