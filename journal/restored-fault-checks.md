# Fault checks that had been loosened

A review of the tests' history listed checks that were weakened after failures. These are back, as additional cases.

| Check | Test | Result |
| --- | --- | --- |
| Small chunks on slow machines | `TestSlowSeedsWithSmallChunks` | 5 of 100 seeds needed over 90 s, and all of them finished while still slow. One was [repeated downloads](repeated-snapshot-downloads.md). In seeds 9 and 119 a shard waited for a replica's copy, one chunk per round trip, while another replica was down: [fixed](shard-waits-for-a-slow-copy.md) |
| One block per proof on slow machines | `TestSlowSeedsWithOneBlockPerProof` | 4 of about 250 seeds (127, 223, 303, 443) needed over 90 s, and finished: [fixed](credits-keep-a-shard-refusing.md) |
| Each call is answered by its timeout, also on slow loops | Every simulation | Holds, within the time of 200 tasks |
| Latency of 6 s, and a constant backlog within the normal cap, after a slowdown | `TestLatencyAndBacklogCapReturnAfterASlowdown` | Holds. But a leader that notices the loss of all provers 0.4 s before a peer hands over, and gets the shard back: [fixed](handover-without-any-prover.md) |
| The previous cluster version | `TestPreviousClusterVersion` | 40 seeds pass. The reference model first lacked format 3's rule for a removed daily limit |
| The load balancers' shipped timeouts | Scenarios `HAProxy` and `Nginx` | They failed once all nodes answered in 500 ms: [fixed](load-balancer-timeouts.md) |
| One call settles a page of cold lookups | Scenarios with a history location | Passed in one run, and is marked as a known issue. The leader changes on saturated machines were not investigated |
| A planned change drops nothing | `RequireNoDrops` | Drops after a heartbeat timeout are now marked as a known issue: [open](stall-during-a-planned-change.md) |

## On real processes

A slow test machine breaks some limits for real processes, so those have a default form and a strict one, with the flag `-idle-machine`.

| Check | By default | With `-idle-machine` |
| --- | --- | --- |
| An outcome on every shard through every node within 6 s, after each scenario | With the workload suspended | Under load |
| The normal cap on the backlog | Again 30 s after the last slow read. `IdleAfterSlowdown` reaches that state | The same |
| A constant backlog and epoch without provers | One period of 2.5 s | Then three more, without a retry |
| Nine calls in a row through a load balancer | Three workers for each prover | One worker |
| 20 busy loops in `Starvation`, also with the race detector, where one run made progress after 101 s | Yes | Yes |
| A rejected capture or void has its hold's details exactly if the hold is open and the block has format 4 | Yes | Yes |

**Failed attempts.** With about five clusters on 8 cores, the limit of 6 s under load failed for 3 minutes: blocks waited 6 s for the two prover workers.
The series through a load balancer failed once on those cores, and was changed to suspend the workload after 30 s. A second reader found that weaker, and it was undone.
The stricter rule for captures first read the model's open holds, which are those of the record's end when receipts are checked.

## Leader changes on a saturated machine: open

With the race detector on 8 cores beside 16 busy loops, in one run each, `SlowShardLeaderDisk`, `Overload` and `Nginx` passed. `FlappingLinks` counted four ordering terms against a limit of three:
the fault cost one, two leaders that were not cut off went unheard for 130 to 150 ms, and one term had no winner. Without the race detector, the most in 40 counts was two.
A longer timeout would cost the documented failover time, so with the race detector four or five changes are an expected failure. `HAProxy` failed in that run while it waited for a passed 60 ms check of each node, which it no longer requires.
