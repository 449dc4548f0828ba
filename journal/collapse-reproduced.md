# The congestion collapse, reproduced

## Problem

The cause of [the collapse](congestion-collapse.md) was inferred from counters: routers ignored the replies to replaced forwards. No run had shown that this loop can sustain a collapse, or that its fix ends one.

## Experiment

The deterministic simulation, with 3 nodes. Each piece of off-loop work takes 0 to 160 ms, so a token's two slots allow 25 duplicate checks a second. Callers resend final transfers of one shard, one in each call, through all three nodes in turn, with
a timeout of 5 s. After 10 s comes **one burst** of three seconds' load. Each cell has the final receipts a second in the last 50 of 80 s. Without the burst, the first three rows answered everything.

| Code | 10 offered | 14 | 18 | 22 |
| --- | --- | --- | --- | --- |
| c222e383, which collapsed | **0** | **0 to 1** | **1 to 3** | |
| Today's, but ignoring the replies to replaced forwards | **0** | **0 to 1** | **2 to 4** | |
| With those replies | 10 | **9 to 12** | **8 to 10** | |
| Also reporting progress on small forwards | 10 | 14 | 18 | 22 |

So that one line is enough for a lasting collapse at 40% of the capacity, and its fix ends it. That matches the real run's slower disks and its refusals after 3 s. It does not prove that nothing else contributed there.

Today's pool runs a slot's queued jobs in one piece of work, for which the simulator charges one delay. So the last three rows used a build with one piece of work for each job, as in c222e383. For the same reason the experiment is no test.

## A second loop

The third row was a surprise. Each forward that waits is still resent after 0.2, 0.6 and 1.4 s, and each resend reads the disk again. Above about 40% of the capacity, the queue therefore never drained.

A leader already kept routers from resending large forwards, with an empty reply on each tick. For small ones that was too costly. They now get one at their first tick and then every 600 ms, if they have needed the disk, and it postpones the resend by 800 ms.
That is about as many messages as the resends were. A forward whose read ends before the next tick gets none.

**Cost.** If the real reply is lost after an empty one, the resend comes after 800 ms instead of 400. We did not measure this change on real processes.

**Test.** `TestOnlyALargeForwardThatWaitsIsReportedOnEachTick` now requires exactly those replies for a small forward.

## Why it was hard to see

Our first attempts, with one router and 100 checks a second, recovered even on c222e383. A router resends nothing while replies to earlier forwards keep coming within 200 ms of each other. The loop needs **sparse replies for each router and shard**.
The national cluster had 24 routers for each of a node's two or three shards, which share two slots. By calculation, reads of over about 6 ms are then enough. No small rig has that many flows.
