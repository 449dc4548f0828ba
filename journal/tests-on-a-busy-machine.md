# Tests on a busy machine

## Problem

Three tests on real processes failed under the race detector on 32 cores, although each passed alone. Two required that a rolling restart drops no
acceptance, and the third made one payment through nginx. The whole check took 41 minutes.

## Causes

| Finding | Evidence | Change |
| --- | --- | --- |
| `go test` runs one parallel test for each core, and each test is a cluster of 11 processes | 221 processes and a load average of 887, on a host that withheld 38% of the CPU time | The harness allows one test for every 3 cores, or 6 with the race detector |
| A process that stalls for longer than the heartbeat timeout is a failed one, and its leaders lose their open blocks | Six restarts side by side on 4 cores: four dropped 4 to 90 acceptances, and each of those logged 4 to 14 deposals and 21 to 34 timeouts. On 12 cores all six passed | Both events are logged, and `RequireNoDrops` tells them from a planned change |
| A new SDK client gave up when its first probe took 3 s, whatever its own timeout | `no node is reachable: deadline_exceeded` with a timeout of 3 minutes | A bug in the product. Only a refusal ends the call early now |
| A binary with the race detector sleeps for a second before a successful exit | The fixture tests run dozens of commands each | `GORACE=atexit_sleep_ms=0` |

The first and last changes together took `test/operations` under the race detector from 499 s to 216 s. They were not timed apart. The whole check takes 20 minutes.
That also leaves the simulation out of the race detector's run, since it has one goroutine, and runs the orderer's tests in parallel.

## Options for the drop check

| Option | Verdict |
| --- | --- |
| Only fewer clusters at once | Needed, but a virtual CPU can stall for 125 ms on any shared host |
| A flag that raises the timeouts | There are several, and users would get a setting that exists for tests |
| Repeat a failed test | It would hide a handover that drops one time in three |
| **Excuse an epoch only if its running leader was deposed within 5 s of a logged timeout** | A leader that resigns or exits gets no excuse, and an exit logs no timeout. It would miss a handover that itself blocks the heartbeats, which the simulation checks exactly |

## A scenario that could not recover

`OfferDroppedBlocks` needs an isolated leader to accept one marker, and a node refuses from 400 ms after it loses the orderers. Once the first attempt failed, and the
scenario then waited 30 s for an acceptance that could no longer come. It now heals the cluster and isolates the leader again. Its assertions are unchanged.

## Processes that stopped by themselves

In one run of the fault suite, a node and both provers of a scenario logged `interrupt signal received` within 8 ms, although nobody had sent one. The harness asks
Linux to send that signal when the parent dies, so that a killed test leaves no cluster behind. Linux means the parent *thread*. The slow disk installs its seccomp
filter on a locked thread, which Go ends with its goroutine, and that thread could earlier have started another scenario's processes.

Keeping that one thread alive would have cured the case. Instead each child has a thread to itself until it exits, so no later use of a locked thread can bring the fault back.
`TestProcessOutlivesTheThreadThatStartedIt` failed three times of three before the change.

## A store that closed before its first flush

`TestReadsDuringCommitsOnRealDisk` panicked once with the race detector on 8 cores, because the closed store had no index table to truncate. The stores of a process share one flush slot for every 8 cores, and `Close` cancels a flush that
still waits for it. Holding that slot for 3 s reproduced the panic in 2 of 2 runs. The test now closes the store only after its first flush, and passes with the slot held. No assertion changed.

The same run of `.ci/run`, the first on four lanes, took 26 minutes and not the estimated 20.

## A signal that ended `initdb`

The next run of the unit tests with the race detector failed once in the PostgreSQL sink's fixture. `initdb` has a parent-death signal, which Linux sends when the starting *thread* ends. A locked goroutine of a parallel test could take
that thread and end it. With goroutines that keep doing so, 8 tests of one run failed. The fixture now locks its thread while `initdb` runs, and three such runs passed.
