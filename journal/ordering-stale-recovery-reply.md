# A dead peer's last reply blocked an orderer's recovery

**Found by** an independent test of the ordering layer. A follower restarted while it could not reach the leader. Another follower died, and then the leader.
Three connected orderers and every node elected nobody in 45 s.

**Cause.** A recovering orderer sets no fence while a reply reports a leader, so that it deposes no working one. A round keeps its replies until it ends, and only a
fence could end this one. The dead follower's report stayed for ever.

**Fix.** A process is silent after 20 unanswered requests, which is 1 s. Its report of a leader stops counting once a majority is heard, and `status` names it.
Ignoring every silent peer would let an orderer that hears nobody choose a fence. Which replies yield the required position is unchanged, and the Spin
model already allows a fence at any time, so it needed no change.

**Cost.** None.

**Test.** `TestLastReplyOfADeadPeerDoesNotBlockRecovery` fails without the fix.
