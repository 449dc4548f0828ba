# A node without a link to a shard's leader completed no payment of that shard

**Found by** an independent test of the core.

**How it showed.** With only that link cut, a payment was `STATUS_UNKNOWN` after 25 s, and `/readyz` was 200.

**Cause.** The router forwarded only to the leader, and one node's vote deposes no leader.

**Fix.** From its fourth attempt, after 1.4 s, a router that has had no direct reply for 3.2 s also sends the forward through another replica, which relays the replies.
Both copies have one ID, and the leader runs each ID at most once. Failing `/readyz` was considered and not built: two nodes usually lead shards for each other, so one
link would take both out of service.

**Cost.** Each such payment takes 1.4 s longer. A silent leader gets late attempts twice. Three new fields of peer messages, sent from cluster version 4 on.
Lookups are not relayed, so one that needs the leader is still `STATUS_UNKNOWN` on that node.

**Test.** `TestNodeWithoutALinkToTheLeaderCompletesAPayment`.
