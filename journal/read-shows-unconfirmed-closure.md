# A read showed a closure that a leader could still miss

**Found by** a review of [the fix for payments after a closure](payment-after-final-closure.md). It was shown with a fake node, not on a cluster.

**Symptom.** `CloseAccounts` answered `STATUS_UNKNOWN` while a lookup of its ID was final. A payment sent then could arrive.

**Cause.** Only `CloseAccounts` waited for the leaders. A second gap was in the leader: it took the staleness from the node's view, and the closures from its
shard's copy, which is older while updates wait for the shard's loop. After a long pause the first could be fresh, and the second not.

**Fix.** Lookups, cancellations, balances, exports, evidence and the feed wait for the same confirmation if they show a closure. A node remembers what is
confirmed, and starts the 11 s lease of its view each second, so only the first reads of a new closure wait. The leader reads closures from the node's view.

**Rejected.** One confirmed height for all reads: while a shard has no leader, each new closure would delay the reads of all closed accounts.

**Cost.** The first read of a closure on a node asks every leader. While one is missing, or the ordering majority, that read waits for up to 11 s, and so does a feed
that reports the closure; it sends cursors meanwhile. A lookup whose receipt is ahead of the node's view reads the operation's kind. Raw blocks,
and another operation's `account_closed`, still show a closure at once.

**Tests.** `TestLookupOfAClosureWaitsForEveryLeader`, `TestReadWaitsOnlyForTheRecentClosuresThatItShows`, `TestLeaderRefusesAPayeeWhoseClosureWaitsForItsLoop`.
