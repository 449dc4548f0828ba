# One host's connections closed every other new one

Found by a review of [the journal](host-faults.md#idle-connections). At its limit a listener closed the oldest unauthenticated connection, so one host
without a token could close each new caller's or peer's before it authenticated. `TestFloodClosesOnlyTheConnectionsOfItsOwnSource` failed.

The listener now closes the oldest connection of the source that has the most unauthenticated ones. A source is an IPv4 address or an IPv6 /64 network.
The cost is a map update for each connection, and at the limit a comparison of up to 1,024 of them.

**The limit that remains.** Before its handshake, a connection has nothing but its address to tell it from another. A flood from the caller's own
address, as through a shared TCP load balancer, or from as many sources as there are slots, therefore displaces it under any rule. That needs a filter in front of the node.
