# A healthy leader stepped down after delayed heartbeats

**Found by** a reading of [the stall detector](ordering-leader-without-replication.md), and reproduced in the simulator.

**Cause.** Forwarded runs and heartbeats use different connections. If two runs of each of two followers overtook the heartbeats that count them, the leader took those
heartbeats for reports of lost runs. On an idle chain no later run corrected that, so it stepped down after 3 s.

**Fix.** A forwarded run carries its sender's count, from cluster version 4 on. Only a heartbeat with a higher count reports a loss.

**Cost.** One field in a forwarded run, which does not enter the log.

**Test.** `TestRunsThatOvertakeHeartbeatsDoNotDeposeTheLeader`.
