# A shard leader that stayed without a majority

**Found by** an independent test of the shards. With five replicas, one dead and two cut off from the leader, the shard finalized nothing, although three
replicas reached each other. With three replicas it did the same when only the leader's large packets were lost.

**Cause.** A follower trusts a leader whose heartbeats arrive, and the leader never checked that its blocks reach a majority.

**Fix.** A leader hands over once one block has lacked a majority for 3 s, or 20 step delays, and another replica has been fit to lead for all that time.
So nothing moves when all are slow, or just as the followers return from an outage. Links of low bandwidth needed [a further fix](review-core-slow-links-drop-blocks.md). The old leader then ranks last for 30 s.

If the leader's large packets are lost, a handover alone hangs too: the successor gave up the epoch for lack of an adopted block, and its next claim
adopted that block again. After the second such epoch it now publishes the block as one that no claim should adopt. No message changes.

**A failed attempt** let the stalled leader offer no blocks for adoption. That recovered in 4.0 s, but dropped an accepted block after a fault of 5 s,
which `TestShardProgressesWhileAStaleReplicaHoldsPartOfARun` showed.

**Cost.** Accepted transfers in blocks that only the old leader holds are reported as dropped. A leader of five replicas that reaches only one other resigns
even if the remaining three are dead, so its payments then wait for a leader instead of being refused.

**Test.** `TestLeaderThatCannotReplicateIsReplaced`, whose three cases hang without the fix.
