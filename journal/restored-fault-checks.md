# Fault checks that had been loosened

A review of the tests' history listed checks that were weakened after failures. These are back, as additional cases.

| Check | Test | Result |
| --- | --- | --- |
| Small chunks on slow machines | `TestSlowSeedsWithSmallChunks` | 5 of 100 seeds needed over 90 s, and all of them finished while still slow. One was [repeated downloads](repeated-snapshot-downloads.md). In seeds 9 and 119 a shard waited for a replica's copy, one chunk per round trip, while another replica was down: [fixed](shard-waits-for-a-slow-copy.md) |
| One block per proof on slow machines | `TestSlowSeedsWithOneBlockPerProof` | 4 of about 250 seeds (127, 223, 303, 443) needed over 90 s, and finished: [fixed](credits-keep-a-shard-refusing.md) |
| Each call is answered by its timeout, also on slow loops | Every simulation | Holds, within the time of 200 tasks |
| Latency of 6 s, and a constant backlog within the normal cap, after a slowdown | `TestLatencyAndBacklogCapReturnAfterASlowdown` | Holds. But a leader that notices the loss of all provers 0.4 s before a peer hands over, and gets the shard back: [fixed](handover-without-any-prover.md) |
| The previous cluster version | `TestPreviousClusterVersion` | 40 seeds pass. The reference model first lacked format 3's rule for a removed daily limit |
| The load balancers' shipped timeouts | Scenarios `HAProxy` and `Nginx`, with fake nodes | Calls pass. They fail once all nodes answer in 500 ms: **open**. Longer timeouts would break the documented failover time |
| One call settles a page of cold lookups | Scenarios with a history location | Passed in one run, and is marked as a known issue. The leader changes on saturated machines were not investigated |
| A planned change drops nothing | `RequireNoDrops` | Drops after a heartbeat timeout are now marked as a known issue: [open](stall-during-a-planned-change.md) |

The limits on latency and backlog are in the simulation, because a slow test machine breaks them for real processes.
