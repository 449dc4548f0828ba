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
