# Limits of disks, logs and calibration

A review of this journal listed these as faults. No change can remove them.

- **History and state grow.** Every ID is remembered for ever and every account can be paid, so some disk holds each of them.
- **SIGKILL loses queued log lines.** A process that never waits for its output must hold or drop what the output does not take.
- **Calibration cannot see a slowdown that lasts for all its rounds.** It has only its own timings, which are then those of a slower machine.

## A suspicion that did not hold

Cancelled lookups do not go on working. The router withdraws them at its next tick, and the replica stops after the current 256 keys.
`TestReplicaAbandonsACancelledLookup` passed without a change. Each still costs its decoding and the reads before its cancellation.
