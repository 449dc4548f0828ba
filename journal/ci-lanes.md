# Shorter tests: sleeping proofs, and lanes of cores

## Problem

`.ci/run` took 35 to 43 minutes on 32 cores, and `scripts/test` 25 to 35 on 2. The goals were 20 and 12, with no weaker test.
[Too many clusters at once](test-budget.md) had already failed whole runs, so a fault test was to keep its reservation of cores.

All figures are single runs on a few cores of a 32-core virtual machine whose other cores were busy. Third-party packages were already compiled.

## Where the time went

| On 2 cores | Wall | CPU | Largest parts |
| --- | --- | --- | --- |
| Unit tests | 247 s | 415 s | Simulation 159 s, compiling and linking at least 73 s, orderer 41 s |
| `wallet` | 205 s | 247 s | Provers 134 s. Its 58 tests on the shared cluster ran one at a time |
| `e2e` | 260 s | at least 312 s | Provers 158 s |
| `operations` | 699 s | 609 s | Provers 164 s. It mostly waits: 1.5 s for each start, 6 s for each restore, 19 s for a halted shard |
| `faults` and `upgrades` | 208 s | 367 s | Provers 154 s |

That is 27 minutes, and 1,950 s of CPU, which alone is 16 minutes on 2 cores. Unit tests with the race detector take 900 s of CPU, Spin 162 s and the linters 349 s.

On 32 cores the limit is the reservations, and not the CPU: a cluster with the race detector reserves 10 cores and uses about 3. Those clusters are about 40% of all reserved time, and
the fault suite 30%. Besides, stages ran one after another, so a test without `t.Parallel`, and the last test of each package, had the machine to itself.

## Sleeping proofs

| Option | Verdict |
| --- | --- |
| A second binary with a sleeping prover | One more link in each package. A restored chain could get the other binary, and proofs of 1 ms |
| A variable that each prover reads | Every way to start a process would have to pass it on |
| Fewer steps of the usual size, each followed by a sleep | The count of a sleeping proof of 3 s would exceed that of a computed one of 200 ms |
| **A count of at most 6,000 iterations means "sleep 0.5 ms for each"** | Chosen. The chain carries the choice through restarts, restores and `set-proof-time`, and the proofs stay valid |

`test/harness/testproof` enters the binary only through a build overlay. One test builds without any, sets the variable, and requires a calibrated count.
The shared cluster has sleeping proofs, and so has a test that calls `ForbidFaults`. A kill, a pause or an erased disk fails such a test. Sleeping workers are free, so each prover has 8.

These tests reserve a quarter of a cluster, or a third with the race detector. At a quarter, the tests of the stored releases took up to 140 s on 6 cores that also ran fault scenarios.

| Change, on 2 cores | Before | After |
| --- | --- | --- |
| Sleeping proofs in the shared cluster: the CPU of all provers of `wallet` | 134 s | 18 s |
| With that, four tests at once on the shared cluster: `wallet`, with about 20 s of compiling | 205 s | 86 s |
| The same two changes: `e2e`, most of whose tests inject faults | 260 s | 233 s |

The wall times of the first two changes were not measured apart. The budget now admits the largest waiting test first. `-parallel` no longer limits it, since waiting tests filled those slots.

**The goal on 2 cores is missed, and the whole run has hardly gained.** With the tests of cluster version 5, 1,475 in place of 1,310, `scripts/test` passed in 26 minutes: about 300 s for the unit tests, 256 for `e2e`,
106 for `faults`, 721 for `operations`, 130 for `upgrades` and 61 for `wallet`. Busy loops ran on the neighboring cores for 6 of those minutes. We had expected `operations` to fall by 160 s, since its tests
without faults now run two at a time. It has 7 more tests, but this run has no durations for each, so the difference is not explained.

The run took 2,146 s of CPU, which alone is 18 minutes. Twelve are out of reach while fault tests keep computed proofs and run one at a time.

## The schedule

| Option | Verdict |
| --- | --- |
| One budget across processes, with all cluster packages at once | By estimate 2 minutes faster. It needs shared state, fairness and recovery of our own, and every package's output would come at the end. Not built |
| CTest, with `PROCESSORS`, `PROCESSOR_AFFINITY` and `COST` | It fits, but stages of 10 and 12 cores leave no choice of packing, and it prints a passed stage only line by line, with a prefix. Not built |
| Unit tests at idle priority beside the clusters | It would save about 100 s. Tests with real timeouts would starve. Not built |
| **`xargs -P` over lanes of at least 10 cores, longest stage first** | Chosen. 32 cores give lanes of 12, 10 and 10, and fewer than 20 give one |

A stage is pinned to its lane, so compilers and unit tests never take a cluster's cores, and the harness derives its budget from the lane. Its lock is now one for each core.
The whole machine still runs 6 fault scenarios, or 3 clusters with the race detector. One share has shrunk: the four scenarios with the race detector ran two at a time on 32 cores, and now one at a time on 12, which is their reservation.

| Stage | Measured | Estimate on a lane |
| --- | --- | --- |
| `race-operations` | 508 s of fault tests, one at a time, and 1,172 s of others, three at a time | 850 s |
| `faults` | 39 of the 57 scenarios took 1,157 s, one at a time on 5 or 6 shared cores | 780 s |
| `planted-bugs` | 4 of 14 took 31 to 46 s each | 380 s |
| `race-e2e` | 311 s on 6 cores | 290 s |
| `upgrades` | 710 s one at a time, of which the rolling upgrades are 179 and 157 s | 280 s |
| `operations` | 430 s on 5 cores | 260 s |
| `race-upgrades`, `race-faults` | 110 and 93 s without the race detector | 200 and 170 s |
| `race-unit`, `unit`, `lint`, `model` | The CPU times above | 330 s |
| `e2e`, `race-wallet`, `wallet` | 180 s on 5 cores, 84 s on 6 and 39 s on 5 | 200 s |

The sum is 3,740 s, or 21 minutes on three lanes, plus the installation. The estimates come from a busy machine. No stage exceeds a third of the sum, so none is split.
A wrong estimate costs time and never a share of cores. `.ci/run` prints each stage's duration: if one exceeds that third, split it with `-run` and `-skip`.

The first whole run on 32 idle cores, with warm build caches, took **1,044 s** against 2,125 s for 34da23f. Its longest stages were `faults` (779 s), `race-operations` (689 s),
`operations` (290 s) and `upgrades` (288 s), and the lanes ended within 2 s of each other. It failed in one planted bug, `SkippedBodyWrite`: the new write of each commit record
also wrote the bodies that the bug skipped, so there was no bug left to detect. The bug now skips that write too.

Inside a stage, tests start by size and then by name. Starting the longest first would need a list of durations, to save at most the last test's length.

## Wrong guesses

- Chromium's software rendering seemed to take 260 s of CPU in `e2e`, which the sampler had not seen. Without the GPU process, three tests took 13.5 s of CPU against 14.9. The excess did not recur, and is unexplained.
- The overlay that fixes the iteration count edited package `proof`, so most packages were compiled twice. It now edits two that few others import. The gain was not measured by itself.
- `TestUnreadStreamsStopAtTheirShare` failed once on saturated cores. Its streams had used up the token's share of the CPU, and the node rightly refused the next payment. The test now repeats it after that refusal only.

## Four lanes, and the simulation in the clusters' idle time

With about 1,950 tests, `.ci/run` had grown to 24 minutes. The runs below are single ones on 2 cores of a 32-core virtual machine with a load of 40 to 70, where the same
group takes 1.3 to 1.6 times as long as above.

| `scripts/test` after the changes | Wall | Idle core-seconds |
| --- | --- | --- |
| Unit tests, with compiling | 386 s | under 10 |
| `e2e` and `faults` | 393 and 166 s | 30 |
| `operations` | 1,008 s | 688 |
| `upgrades` and `wallet` | 170 and 284 s | 229 |

It passed in **40 minutes**, with 3,740 s of CPU, before the sinks and the Helm chart had tests. Scaled by that factor, an idle machine needs 25 to 31. **The goal of 12 is missed, and so is the limit of 15.** The CPU alone would take 31 minutes
here, and no single part is large enough. In five tests of `operations`, proofs were 42% of the clusters' CPU, TLS handshakes 5% and package initialization 5%. The simulation's profile is flat: allocation 17%, the collector 8%, the event queue 7%.

| Change | Gain |
| --- | --- |
| The simulation and the orderer's tests run at the lowest priority beside all groups | The unit tests end after 386 s instead of 663, with the next two changes. `e2e`, beside which the simulation then runs, took 393 s against 340 under a lower load |
| An event queue of values | 15.5 to 14.3 s and 12.1 to 9.9 s of user time for three tests, in pairs that ran at the same time |
| The simulation's collector runs less often | At 300%, 11.9 to 10.1 s and 13.9 to 9.5 s, for 60% more memory. We chose 250% |
| No DWARF in the clusters' binaries | 6.0 to 3.5 s for a link, and nothing in the first pair |
| **Four lanes of 8 cores** | By estimate 16%, so about 20 minutes. The whole run was not measured |

A lane of 8 cores runs as many clusters as one of 10 did: two, or one with the race detector, which [passed 10 of 10 runs on 8 busy cores](test-budget.md#counts). A fault scenario now has 4 cores instead of 5.
To show the slack, we ran all 59 with `-reserved-cores`, and the 14 planted bugs, on **2** cores of the busy machine. All passed at the first attempt.
With the race detector, only two tests without faults fit instead of three, so the tests of the stored releases have a stage of their own.

| Option that we dropped | Why |
| --- | --- |
| Two clusters with the race detector on 10 cores | We tried `operations` with it on 2 cores, and ended the run after 56 tests had passed and 2 had failed. The two [forbade a valid answer](loosened-tests.md#an-unknown-status-that-two-tests-forbade), but the run shows no slack |
| Two fault tests at once on 2 cores | It could use the 950 idle core-seconds, or up to a fifth of the run. But a cluster under load takes both cores, and the README's command must not fail |
| The linters and Spin at the lowest priority on all cores | They already fill the ends of the lanes |
