# Tests that relied on one moment of a real cluster

**Found by** reading the tests for chance failures. None of these was seen to fail.

| Test | Could fail if | Change |
| --- | --- | --- |
| `TestRestoreTakesTheLocationOverOnlyFromASilentCluster`, the wallet's test of the commands' output | Its one status had a passing problem, such as a late proof | It waits for a status without problems |
| `TestUpServesOtherShardsWhenOneIsLost` | The nodes' reports missed that status's timeout of 1 s | It waits for the line |
| `TestUniqueReferenceThatThePreviousReleaseArchivedIsFound` | A replica had no block before the restart, or the creation ended above height 2 | It waits for every replica, and archives the actual height |
| `InterruptLocation` | An upload created the location's directory between the test's removal and its replacement | It repeats both calls |

The unit tests also ran in a process that was stopped for 50 to 700 ms at random, and those with real timers with one running thread held for 50 to 600 ms at random.
That found [one fault](sdk-timeout-without-context-error.md).
