# Limits of recovery

A review of this journal listed these four faults. Each has a part that no change can remove, and a part that one could. These are arguments, not measurements.

## Three running orderers do not always suffice

Orderers A and B and node N are down, and C restarts. C, D and E have logs up to entry 10. Two histories lead there:

1. Nothing followed entry 10.
2. A, B and C committed entry 11, N reported its transfer as final, and C returned with an older disk image.

The second has one failed disk, which the ledger must survive. Every running process has the same state in both, so a rule that resumes in the first
loses a final transfer in the second. A restarted B or N proves nothing either, since its disk may be the second old one.
`TestBareMajorityResumesAfterARestartWhileANodeIsDown`, an expected failure, is the first history, and `TestLostEntriesStopOrderingUntilAHolderReturns` the second.

An independent test found the same wait with four orderers: A and N are down, and B and C restart together. The second history then has two old disks, which the ledger must also survive.
`TestFourOrderersResumeAfterTwoRestartWhileANodeIsDown` is that expected failure. Restarts one after the other do not wait.

Only another design avoids the wait: a counter that no disk image rolls back, more orderers, or a write to several nodes before each receipt.

## A restore loses what became final above its height

A restore has only the backup, which is the same whether or not later transfers became final. So it cannot recover them, or know which IDs they used.
The gap closes only if finality waits for the upload. Every outage of the location would then stop all payments.
That holds only if no disk survives: a restore now [reads those too](restore-from-survivors.md).

## An object that the location loses after expiry is gone

Expiry deletes the cluster's copies on purpose, so the location's is the last one. A hash can show that it is lost, but cannot rebuild it, and any check
before expiry can be followed by the loss. Further checks could report it sooner. Only a second copy prevents it: replicate the location, or expire nothing.

## A clock step during a stop of every process is adopted

A stop of 1 minute with clocks that step 30 minutes ahead leaves the same disks and clock readings as a stop of 31 minutes, once the machines have rebooted.
A rule must treat both alike, so it adopts the step in one or lags in the other. [Ledger time](ledger-time.md) adopts a gap below an hour, and distrusts a longer one for 15 minutes.
Other thresholds only move the error. Without a reboot, the kernel's uptime could tell the two apart; that is not implemented.
