# Open faults of storage, admission and logging

A review of this journal listed these faults. Each is now reproduced by a test that is marked as an expected failure. No fix was attempted.

| Fault, as the test shows it | What a fix needs | Test |
| --- | --- | --- |
| A step to 80,000 operations a second on four idle cores is refused in part for 7.8 s | An earlier sign of spare provers than the receipts' latency | `TestStepInLoadIsAdmittedByAnIdleNode` |
| A panic does not end a process whose standard error is full | A supervising process: the Go runtime writes the trace with all goroutines stopped | `TestPanicEndsAProcessWhoseStandardErrorIsNotRead` |

## Limits

- **History and state grow.** Every ID is remembered for ever and every account can be paid, so some disk holds each of them.
- **SIGKILL loses queued log lines.** A process that never waits for its output must hold or drop what the output does not take.
- **Calibration cannot see a slowdown that lasts for all its rounds.** It has only its own timings, which are then those of a slower machine.

## A suspicion that did not hold

Cancelled lookups do not go on working. The router withdraws them at its next tick, and the replica stops after the current 256 keys.
`TestReplicaAbandonsACancelledLookup` passed without a change. Each still costs its decoding and the reads before its cancellation.
