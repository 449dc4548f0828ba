# Revoking tokens

## A node that is cut off

A node without orderers kept its last list of tokens. The manual said that it served only old heights, but it also
forwarded lookups to the shards' leaders, so a revoked token could read new receipts for as long as the partition lasted.
A read at a height that the node holds must keep working without an ordering majority.

| Option | Outcome |
| --- | --- |
| Refuse everything after a timeout | Rejected. It ends all reads during an outage of the orderers. |
| Send the token's hash with every forward | Rejected. It adds to the hot path, and misses local reads. |
| While cut off, ask the peers for their configuration version, and refuse all calls if one is newer | Chosen. The replica reports already have the version, and a healthy node sends nothing. |

New data can come only from a peer, and that peer knows of the revocation. A node that reaches nobody has only what the token
was entitled to read. In three runs of `RevokeTokenDuringPartition`, the node refused 0.7, 0.8 and 1.6 s after the revocation.
It also refuses after a change that revokes nothing; the peer that has the change serves instead.

## Three more gaps

- A unary call was authenticated when its headers arrived. A caller could open calls, wait for the revocation, and then send
  the bodies. The token is now checked after the request is read, and before a read's response is sent. That adds one
  allocation of 64 bytes: `BenchmarkSubmission/grpc/batch=1` took 8.2, 10.5 and 10.0 µs before, and 8.2, 9.7 and 10.0 µs after.
- A lagging node authenticated an admin call on its old configuration, and then caught up to run it. So a revoked admin could
  create a new token. Those calls now catch up first.
- The 10 s limit on submissions restarted whenever the cut-off node heard of another ordering leader.

A repeated `RevokeToken` also answered `not_found`, so a lost response made a revocation look failed. The configuration now
keeps the last 256 revoked names; a misspelled name is still an error.
