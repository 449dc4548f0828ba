# The history checker missed overtaking requests and early escrows

**Problem.** Four wrong answers showed without any fault, and no fault scenario had found them: [a request before a final credit](later-request-overtakes-final-credit.md), [a batch before a group](stream-batch-overtakes-group.md),
[an escrow long before its group](groups-expire-behind-their-batch.md), and [an escrow of an invalid group](invalid-group-strands-an-escrow.md). The workload sent one batch on each stream, no dependent groups and no invalid ones.
The model took each diversion from the feed, and only bounded it.

**Fix.** Each has a step of the workload and a rule, and a fifth rule requires that `in_escrow` is never given after a known ending. They apply from cluster version 6, since a node of release 5 breaks them.

| Choice | Why |
| --- | --- |
| An early escrow is counted in rounds, not by its expiry | The expiry needs a batch that runs for a minute, and a fault may cause one too. Seven dependent groups show the lead in seconds |
| A stream's later batch must only follow the group's escrow | A lost forward may reorder the two afterwards, so a stricter rule would fail in the fault scenarios |
| A diversion stands for the time at which a credit is consumed | The feed shows nothing else of that |

**What failed.** With only the random steps, one run of `PauseLeaders` found the two bugs of escrows and missed the two of order: it had 2 diversions, and no completed group before a batch.
The scenario `OrderRequests` now repeats each case 8 times.

**Not covered.** The workload changes no incoming limit and no profile, and closes no account with an escrow. Tests of the leader and of the wallet cover those.

**Tests.** `TestPlantedBugs` with `RequestOvertakesFinalCredit`, `UnorderedStream`, `EarlyEscrow` and `UnvalidatedLink`.
