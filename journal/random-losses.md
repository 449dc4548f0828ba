# Losses and the seal among the random faults

**Problem.** The forced recovery, lost blocks and the seal had only scripted scenarios in the simulator, and none under the history checker. [Five faults](recovery-takes-missing-evidence-for-consent.md) of the recovery had gone unnoticed.

**Simulator.** `TestSeedsWithLosses` loses a region, three orderers, a shard's majority or all its replicas at a random moment among the other faults, and runs the command among further ones. A third of the seeds end in a seal. Either the command keeps
every exposed block, or it refuses and the lost processes return. It has seeds of its own, since new draws in `TestSeeds` would have changed every existing run. `scripts/simulate` runs both.

The first 32 seeds reached no refusal, because the survivors were never behind. They are now cut off beforehand in 40% of the rounds. Of 240 seeds none failed, and 44 had a refusal. Without the check of the shards' tips, 8 of 8 replayed seeds
that had refused without replacements fail.

It leaves out damaged disks, for which a loss leaves no budget, and the joint loss of three orderers and a node, which may lose exposed blocks. Scripted scenarios have that one.

**Real processes.** test/faults has `RecoverLostRegion`, `RecoverLostMajority`, `DiscardUploadedShard`, `KillAllAfterLostBlocks` and `SealAmidFaults`.

- The checker has no model of discarded blocks. So one scenario discards nothing under the workload, and in the other the workload starts after the loss. Only the simulator checks a history that spans one.
- A sealed chain orders nothing, so a record with a seal may have open escrows and refusals that name the seal, and its last height has no successor. The first runs failed on these three expectations. One then waited for an event in a last
  block that had none. Another was not linearizable without the closing lookups, which that rule needs for the outcomes that no call has returned. Looking up every operation then timed out in the third run, on a receipt that
  stayed unknown. That was [an open escrow](sealed-lookup-stays-unknown.md), and the exemptions have since been narrowed.
  Every other rule applies, and the restore must reach the closing height.
