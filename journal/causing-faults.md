# Tests that cause what they check

## Problem

Several fault tests depended on chance. The test of the checker's rules waited until random clients had produced each kind of response. Most planted bugs needed a random client to
hit a window, and scenarios slept and assumed that the protocol had reached a step. Each cluster calibrated its proofs under the load of that moment.

## Proof work

| Option | Verdict |
| --- | --- |
| A flag or an environment variable of the product | Earlier releases, which the upgrade tests build, would ignore it. Not built |
| **An overlay that replaces the measurement in every build of the tests** | Chosen. The planted bugs already use overlays |

The count is 250,000 for 0.2 s, and 190,000 with the race detector. Calibration gave 251,000 and 185,000 to 189,000 on the machine that runs the whole check.

## Hitting a window

| Option | Verdict |
| --- | --- |
| Longer sleeps | They cost time on a fast machine and still miss on a slow one |
| Hooks in the product | The tests would no longer run the released code. Not built |
| **The proxies read the frames that they forward** | Chosen. They already terminate TLS. A scenario waits for a block's body or proof, or blocks a link just before its proposal or ordered entry |

Scenarios also got two accounts that no random client uses, so one payment and one read decide a stale read. A fault that misses its window is repeated.

To see what still depended on chance, we ran the planted bugs without the random writers and readers. 12 of 13 were caught. The early final receipt was not: we had assumed that it affects every call that
waits, but it affects only streams. With a first payment on a stream, it is caught too.

A reviewer who had not written the change found no weaker assertion, deadline, seed, duration or load. They found two windows that were not checked, three expiries that a stalled machine could outlast, one
ephemeral port and an uncounted browser. Those are fixed. The test of a constant backlog still retries until one window is stable.

## Starvation

All ten processes run on one core beside 20 busy loops. Without the race detector, every shard progresses after 27 to 69 s on 8-core machines. With it, the first 6 runs all failed, five by their limit
of 180 s. One cause was the observer, whose calls ended after at most 6 s. Now one client for each node and shard waits as long as it takes. The others were
[in the product](slow-machines.md#real-processes-without-cpu). After most of those fixes, 4 of 5 runs progressed after 50 to 98 s. The fifth kept all its leaders and advanced, but two shards were too late.

Under the race detector an idle orderer alone needs more than its 3% of the core, so that run has 2 loops. A second reviewer agreed with a reduction, but not that the figures require one of that size.

## Counts

The separate machines have 8 cores and run with the race detector. Half of the runs of each test are beside 16 busy loops. The fault suite is divided over several machines, and no test was skipped.

| Run | Result |
| --- | --- |
| All five packages with `-all` at 9b3a579, twice | `Starvation` failed twice, and `HAProxy` once. One machine was stopped early |
| The same at e4fc5ba, 20 times | 22 of 4,976 results are failures, all in the fault suite. 24 results are missing, because one machine was stopped. The slowest machines ran their last package on later commits |
| The fault suite at 9c14383, stopped after about three quarters of 20 times | 4 failures |
| `TestCheckerDetectsWrongResponses` at 0697c7f | 17 of 17 |
| `.ci/run` on 16 of 32 cores, beside other work | Failed at d18a48e, where two changes had closed one leak in different ways. Passed at d8b54b7, in 46 minutes |
| `.ci/run` on 32 idle cores at dc7195a | Passed, in 31 minutes |
| The README's two commands in a fresh clone of 9c14383, on 2 cores | Both pass. The tests take 22 minutes |
| `scripts/simulate 1000` at 9c14383 | No failure |
| 60,000 transfers/s for 180 s on 40 million accounts and one machine, at af9a629 | No wrong answer and no refusal; p99 1,265 ms |

| Test | Failures at e4fc5ba; at 9c14383 | Cause | Change |
| --- | --- | --- | --- |
| `DroppedBlockAdopted` | 1; 0 | The product: [a resend was scheduled 69 s ahead](slow-machines.md#wrong-guesses) | Fixed |
| `SkippedBodyWrite` | 1; 0 | The product: with over four bodies missing no replica led, and only a leader named a missing body | Fixed |
| `IDForgottenAtFailover` | 2; 0 | A repeated hold stopped the node before the checker saw the bug | The bug forgets only transfers |
| `TestCheckerDetectsWrongResponses` | 0; 1 | Ten rounds of finality in a row shared one limit | They run concurrently |
| Three scenarios with a history location | 3; 1 | Some of each 1,000 cold lookups timed out, and the workload repeated them all | It repeats only those. Not run again on such machines |
| `HAProxy`, `Nginx` | 13; 1 | They need nine calls in a row within 5 s each and without a refusal, while the provers are saturated. Earlier, HAProxy's checks had only 60 ms for a handshake | Three workers for each prover, which is not enough |
| `SlowShardLeaderDisk`, `Overload`, `FlappingLinks` | 2; 1 | Four or five leader changes against a limit of three. Where the logs were kept, they followed stalls of the machine | A wider timeout after two false ones, which is not enough |

## Still open

The last two rows still fail, and only beside busy loops with the race detector. The repeated cold lookups also cost 45 to 95 epochs in those four runs, so on a saturated machine history reads can
delay heartbeats. [Two causes](cold-lookups-on-a-saturated-machine.md) were found later.
