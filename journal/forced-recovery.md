# Resuming without lost processes

## Problem

One node's fsync makes a block final, so a [recovery of the orderers](orderer-recovery.md) through the nodes needs every node. After the loss of a region, one more restart of an orderer stopped
finality until the region returned, and `remove` needed the chain that had stopped. With three orderers lost and a node restarted, only a restore helped. [No rule can end that wait](limits-of-recovery.md), because a
destroyed machine and one that is cut off look alike. A person must say which it is, and the command must do as little harm as possible if that person is wrong.

## Options

These were compared on paper and in Spin. Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| Avoid the wait | Expose a block only once several processes have recorded it | A further round trip for every payment |
| How the orderers resume | A stored declaration that relaxes the three sources of a required position | Each source, and each later restart, needs the exception. And a leader must then order the new generation before anything else, also after it has restarted |
| | **The command appends one entry to the longest log, as the leader of a new term range** | Chosen. Every orderer takes that entry as its required position, so raft itself puts it first. The search for a required position did not change |
| When `successor` is created | Before the entry, as in a restore | The survivors then need a stored exemption from sealing themselves. An attempt that ends early leaves a successor that never runs beside a chain that may resume by itself. And with the location down, it has to be created later anyway |
| | **By the upload, with the new generation's first manifest** | Chosen. No exemption is needed: a node that reads it with an old view loses the compare-and-swap of the seal, and starts its watch anew with the new generation. The price is that a concurrent restore is found about a second later, and suspends payments instead of refusing the command |
| With a working leader | The same steps | A new generation for nothing |
| | **An ordinary change of the configuration** | Chosen. So the same command serves [a shard without a majority](shard-repair.md) |
| A pending operation of the old generation | `not_found`, as after a restore | The simulator's check of P4 failed in its first run: this cluster had accepted the operation, and open calls report it as dropped. Lookups now do too |

The checks run before anything is retired, so a refusal leaves every lost process able to return.

## What the model found

`model/forced_recovery.pml` lets the named processes keep running. Each of its six rules has a counterexample without it.

1. **One round of fences is not enough.** A node replied, then exposed an entry from an orderer that was not fenced yet, and that orderer lost its disk before its own reply. The first design had one round, although
   [the same hole](orderer-recovery.md) had been found in the ordinary recovery.
2. **The longest log can issue an account ID twice** (found by reasoning, confirmed by `without-truncation`). If the three lost orderers were only cut off, they may have replaced a survivor's uncommitted entries and given the same ID to someone else. But if they died, a
   lost node may have reported those same entries as final. The survivors' states are equal in both cases. So the whole log is kept unless a majority of the orderers and a node are lost. It then ends before the first
   entry that creates an account or starts an epoch and that no survivor knows to be committed. Payments before that entry are kept in either case.
3. **An old disk counts as a lost orderer.** With two lost and a third on an old disk, case 2 arises too. An empty disk is counted. An old one cannot be seen, and remains.

Two more came from reading. A replacement that starts after the command could join three cut-off orderers, and carry a later term of theirs to the survivors, so the command waits for all replacements if a majority is lost. And a process
that loses its disk later dials the genesis addresses, at which retired processes may run, so the survivors send their retirements to each process that starts.

The simulator found one fault of liveness in 100 seeds of interruptions. The command waited for its generation with five reads of the chain, which took 88 s on the delayed network. It now polls the node's view for 10 s.

## What a second reader found

| Fault | Fix |
| --- | --- |
| The cut counted only the accounts of the genesis asset, since assets were built at the same time. A cut-off majority could issue another asset's account ID again | It counts all assets |
| The cut was skipped for a node that the log already marks as lost. But the lost majority may have replaced that very entry | Any lost node counts. For one that never got the chain again, the cut removes nothing that was exposed |
| A node passes on a replica's final receipt, for a lookup or a resend, without waiting for its own view. So a survivor's client could have a receipt that the recovery dropped | Each router keeps the greatest such height in memory, and the checks and the cut use it. Waiting for the view would outlast a restart too, but would delay receipt reads, and leave a node without orderers unable to answer |
| With a leader, the names were retired as the configuration had them after the survey, so a concurrent command could retire the replacements. Without one, a late call could | The enrollment IDs must be those of the survey, and both paths check `Pollard-Config-Version`. That adds one survey of 1.5 s to a forced recovery |
| A node with an empty disk knows the tokens of the genesis, and accepted a revoked one | The token must also be in the longest log's configuration |
| `issue --replace` puts a replaced node into `client.json`, so it may coordinate, and it knows no other replacement's address. That one stayed unregistered and lost the chain | The answers to the other processes' probes carry the registration |
| A node that is marked as lost gets no chain, and neither does its replacement until it is registered, which takes a node with the chain. After the loss of every node, the command could thus end the cluster for good | A node whose replacement has replied is retired by the fence and by its registration, and is not marked |
| A replacement that the operator did not name counted as a survivor, so its predecessor was not retired and caused no cut | The command refuses |
| In an upgraded cluster, a replacement node knows only the genesis's version, and told the operator to finish the upgrade | It asks its peers for their lowest version |
| A process reported the enrollment ID of its start. After a reload of its credentials it looked like its own replacement, and could be declared lost while it ran | It reports the current one |
| The location was compared by height alone. A lost majority that had uploaded other blocks at the heights of a survivor's uncommitted entries lost those final blocks | The survey has the chain hashes of those entries, and the command refuses if the location's differs |
| The command learns the lost nodes' endpoints from a survivor, and sent registrations to the side that was only cut off | They go to the node that has made the recovery |

Only the two faults of the registrations first showed on real processes. The others came from reading. Each has a test that failed first.

## What remains

- What only a lost node has recorded as final is lost if no surviving log has it, or if it follows the cut. The new generation keeps its IDs from being used again.
- If a node has seen more than the surviving logs hold, the command refuses, and the way out is a restore from the disks.
- A survivor that loses its disk while a retired majority of the orderers runs can hear those first. If it is a node, and takes a block from them, the orderers halt as after any fork.
- The cut, relayed receipts and the heights of the kept end had [further faults](recovery-drops-the-uncommitted-end.md), and so had [the checks](recovery-takes-missing-evidence-for-consent.md).

## Evidence

On real processes with 3 cores of a busy machine, the command and the first 321 final payments took 3.9 s after the loss of a region and a restart (one run), of which 1.5 s are its probes. `test/simulation/forced_recovery_test.go` requires a final payment
on every shard within 10 s of simulated time, interrupts the command at each step, and has each refusal. `test/operations/recovery_test.go` uses real processes and certificates.

In one run on real processes, three orderers and two of a shard's three nodes were paused, replaced and resumed. That shard paid 2.7 s after the command. The old side sealed itself, and a survivor that then lost its disk ignored it.
