# An orderer with an unreadable table exited at every start

**Found by** an independent test of the ordering layer, which made the reads of one old table fail with `EIO`.

**Cause.** Pebble read the table in the background. Every background error that Pebble had not marked as corruption counted as a failed write.

**Fix.** A background read is classified like a query's, so `EIO` is damage and the orderer recovers from its peers.

That alone, and the new scrub, would have been dangerous: a short outage of shared storage would make all five discard intact data. One query could already do
so, since a node asks each orderer in turn. So `EIO` counts only if it recurs after a random 3 to 6 s, and the scrub runs only while all orderers are healthy. A
query that lacks a descriptor or memory is refused; it used to stop the process.

**Cost.** The repair of a bad sector begins 3 to 6 s later. For longer errors, see [ordering-chain-damage-empties-orderers.md](ordering-chain-damage-empties-orderers.md).

**Tests.** `TestUnreadableTableInACompactionIsDamage` fails without the fix. `TestOnlyALastingReadErrorDiscardsAnOrderersData` covers short errors and the scrub.
