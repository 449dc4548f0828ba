# Provers that leave the pool

A prover that was stopped to save money was a problem in `pollard status` until its key was revoked, and a revoked key cannot return.
A crashed prover must still be a problem, so something has to remember how it ended.

| Where | Verdict |
| --- | --- |
| Each node's memory | Not built: a restarted node would report the prover again, and nodes would disagree |
| The chain's config, written by the prover | Not built: provers may not change the config |
| The chain's config, written by any node that hears the prover | Chosen. It costs at most a config version for each stop and each return |

After SIGTERM a prover offers no workers and says so in its reports. It exits when it has no job and a demand confirms the record, or when no node has
polled it for 1.25 s. Only `status` and that confirmation read the flag, so a wrong value cannot keep a prover from getting jobs.

The first version let a node propose from any report of the last 500 ms. With three provers stopping together, one seed of 12 ended with only two recorded: a
node could clear one flag from an older report while it set another. A node now uses only answers to demands that it sent after its present config. That also keeps
a node that is cut off from a returned prover from marking it again. `TestDrainedProversLeaveAndRejoin` passes on 16 seeds, with no payment above one block interval,
one proof and 50 ms.
