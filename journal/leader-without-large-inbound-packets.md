# A leader that received no large packets kept its shard

**Found by** an independent test of the core. With packets above 1,400 bytes dropped on their way to the leader, batches through other nodes stayed `STATUS_UNKNOWN`, and `status` named no problem.

**Cause.** The leader got no operation, so it sealed no block that could stall. Only the routers knew.

**Fix.** A router that has to relay also tells the leader, over the control connection. The leader then runs the [comparison of bulk links](leader-with-slow-bulk-links.md) inbound: every follower sends it 16 KiB, and one
sends another follower the same. It hands over if only the latter arrives within 3 s. The router's word alone would let one node with a bad link depose every leader. It needs cluster version 4.

**Measured.** The finder's script: three batches were final in 8 s, against none in 60 s. **Cost.** One small message a second from such a router.

**Test.** `TestLeaderIsReplacedOnlyIfItsOwnLinksLoseLargeMessages`.
