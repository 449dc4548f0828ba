# Finding the orderers

## Problem

A process dialed only the addresses in its config directory until it had read newer ones from the chain. After five
replacements no restarted node could read the chain: it heard the new orderers' heartbeats, and replied to the old addresses. And
two empty replacements on new hosts got no reply to their recovery requests, while `cluster replace`, which would have recorded
their addresses, needed the majority that they were to restore.

Both have one cause: a configured address always won over the one that the peer had advertised.

## Options

| Option | Why not, or what it adds |
| --- | --- |
| The advertised address always wins | A replacement that is started too early takes over at once from a healthy orderer |
| Gossip the configuration, and let the higher version win | One process with a wrong version number redirects the whole cluster, and it cannot help the deadlock, where no configuration has the address |
| A flag that forces `cluster replace` without a majority | An operator's step, in an outage, that bypasses consensus |
| **Try the next address after each failure** | Chosen. An address is only a hint, since TLS checks the name. This alone resolves both cases |
| **Save the chain's configuration in the data directory** | Chosen. The first dial is right, revocations hold from the start, and `status` can check a token while no orderer leads |
| **Ask other processes while an orderer is silent** | Chosen, for a process that nobody dials because the chain lacks its address. Two rounds a second, to the orderers and at most 8 others |

## Two processes under one name

A replacement can now vote before the chain revokes its predecessor. If the predecessor returned, each could be part of another
majority. So a process that has reached a newer certificate at an unconfigured address ignores the older certificate from then on.
The orderers that gave the replacement its recovery position have all done so, which makes it a restart with an empty disk for them.
This is held in memory until `cluster replace` puts the revocation on the chain, and `status` lists a problem until then. The
address is part of the rule, because a renewal also makes a newer certificate while connections with the older one stay open.

## Status without a view

A node refused every call until it had reached a leader, so `status` said "no node is reachable" exactly when the orderers had
something to say. Putting their reasons into that error would have shown them to callers without a token. Always answering with an
incomplete report would have broken scripts that take a successful `GetStatus` for readiness: "every shard has a leader" is true of no
shards. So the caller asks for it with `allowPartial`.
