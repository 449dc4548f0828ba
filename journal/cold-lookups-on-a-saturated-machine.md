# Cold lookups did not finish on a saturated machine, and shard leaders changed

**Found by** the fault tests with a history location, under the race detector. **Two causes are fixed. That the symptom is gone is not shown.**

**How it showed.** `TestScenarios/InterruptLocation` with `-race` on two cores of a machine with a load of 150 to 400, where a node got 0.2 to 0.4 cores. The closing lookups of all operations did not end in time. Without
`-race` the test passed on the same cores.

**Causes.** Profiles of a node showed that the cold lookups were bound by the CPU, and not by the location.

1. The router sent the whole lookup to another replica every 200 ms at first, about ten times in 5 s, while the earlier attempts ran on. Each began at the first key and ended after 2 s, so keys that were already
   answered were read again, and later ones might never be.
2. A job read 128 keys at once, and each key started goroutines for its spans and chunks, also when all were cached. One node had 4,378 goroutines, against about 110 otherwise. Go's scheduler has no priorities,
   so they probably delayed the heartbeats. In a store test with `-race` and about 1,200 of them, a timer of 1 ms took up to 439 ms.

**Fix.** An attempt asks only for the open keys, and the next one waits 4 ms per key, up to a third of the timeout, unless the replica is known to be impaired. Each worker of a parallel loop starts the next, so
their number grows only while calls block or cores are idle.

**A wrong guess** was that reading key by key instead of in a batch was the cost. It took 61 µs of CPU per key against 44, and a local lookup 2.

| Run, one each, under different loads | Result |
| --- | --- |
| Before | Failed in the closing lookups, with 26 shard epochs |
| Before | Passed after 370 s |
| With the first fix | Failed in the closing lookups, with 47 shard epochs. This run showed the 4,378 goroutines |
| With both | Ended by the limit of `go test` after 10 minutes, without a verdict. Its orderers had been too slow to elect a leader before the lookups began |

**Cost and limits.** If a message of a lookup with over 50 keys per shard is lost, its repetition comes up to 1.5 s later. A lookup still has 5 s, which a starved node can exceed. A fix would
extend the timeout while keys are answered, and so hold a call's memory for longer on a node that is already short of CPU. It was not built.

A replica has since sent the answers of each slice of 256 keys at once, so a lookup that times out keeps those. With that, the failed run passed once: `InterruptLocation` with `-race` on 2 cores of a
machine with a load of about 40, in 194 s and with 10 epoch changes.

**The extension was built later.** Each answer of further keys leaves a lookup half of its timeout, up to the caller's deadline and the 16 s that a call may already take to confirm a closure. So memory is held no longer than before in the worst case.
A lookup whose first keys are answered at once, and whose others need a dead leader, still ends after 5 s. Only a request of one call is extended, since a shared one would have to end with the shortest deadline.

**Tests.** `TestSlowLookupRepeatsNoWork`, `TestCallsThatDoNotBlockStartFewGoroutines`, `TestSlowLookupThatProgressesSettlesEveryKey` and `TestSlowLookupEndsWithItsExtension`.
