# A leader whose bulk links alone were slow kept its shard

**Found by** a review of this journal. Heartbeats take another connection, so the leader seemed as fast as its followers.

**Cause.** The stall rule leaves out the time in which a body is in transit, since [equally slow links must move nothing](review-core-slow-links-drop-blocks.md). Nothing measured the followers' bulk links.

**Fix.** Once a block has lacked a majority for 3 s, the leader sends one follower an empty probe behind its queued bodies, and has another follower send that one a probe of their size, up to 256 KiB. If its own takes over 1 s and
8 times as long, it hands over as after a stall. The block's own delay was not used for the comparison, since a slow disk causes that too. It needs cluster version 4 and two eligible followers.

**Cost.** At most one comparison per shard in 30 s. A preferred leader gets the shard back after 35 s or more, and loses it again if its links are still slow.

**Tests.** `TestLeaderWithSlowBulkLinksIsReplaced`, and `TestEquallySlowLinksMoveNoLeader` for the opposite. It was not tried with shaped links between real processes.
