# Revoking certificates

[Enrollment IDs](enrollment-ids.md) have replaced the bounds from cluster version 5 on.

**Problem.** A node's certificate may forward operations with the admin flag and propose configurations. After
`pollard cluster remove`, the removed machine kept that power for up to a year, unless the operator replaced the
authority in three steps. The manual said so in a caveat, which is how it was found.

| Option | Outcome |
| --- | --- |
| Accept only the names in the chain's configuration | Rejected. A process with an old or empty disk has an old configuration, so it would refuse new members, whose replies an orderer needs to recover. It also misses a replaced orderer, which keeps its name. |
| Put each certificate's fingerprint on the chain | Rejected. The same problem with old configurations, and every renewal would need an ordering majority. |
| A revocation file in each config directory | Rejected. It must be copied to every host, so the default stays unsafe. |
| For each name, the earliest acceptable `notBefore`, on the chain | Chosen. |

None was measured: the check is one map lookup per message. An old configuration refuses less, so recovery is not
affected, and a renewal has a later `notBefore`, so it needs no change on the chain. The record of a removal also made
`RemoveNode` idempotent, which replaced two special cases for a lost answer.

The resolution is one second, that of X.509. A process that is behind on the chain accepts a revoked certificate until it
has caught up.

## Provers, clients and dialers

The first version checked only what orderers and nodes receive. A second reading found four more users of a certificate.

| Gap | Fix |
| --- | --- |
| A dialer sent bodies and witnesses to a replaced process's certificate | It refuses the handshake, and closes an open connection after 1 s. Without that delay a removed node could miss the update that makes it stop serving. |
| A revoked certificate could set the reply address of its name | The address is ignored. |
| A removed node could occupy every prover | The orderers send the list each second, and a prover applies what a majority sends. Taking it from nodes, or from one orderer, would let a revoked process revoke the others at a prover that has just started. |
| The SDK went on probing a removed node, with the token | `GetRouting` has the list, and the SDK checks it at each handshake and request. |

A new client must trust the endpoints of its own configuration, since it has no other source.
