# The outside check of lost blocks and of the repair

A tester who had written neither read the code of [lost blocks](lost-blocks.md) and of [the repair](one-repair.md), and followed their runbook entries on 3 to 9 real nodes.
Under load, each run looked up every ID that it had sent, compared the final receipts, and required the balances to equal the sum of the final ones. Every defect of consequence came from a case
that the reading had suggested. Random damage and kills found only the last row.

| Found | Cause | Outcome |
| --- | --- | --- |
| `--discard-lost-blocks` discarded final payments that a running replica had | That replica was cut off from the orderers. It reported its saved bodies only if its own view showed a missing block | Fixed |
| A payer got 200 back for a payment of 100 | The release of a diversion was lost and the refund survived, so the diversion could be returned too | Fixed. The first fix refused the whole recovery for any refund of a partly diverted payment |
| The trace of a `partly_lost` ID listed no payment, and the runbook says to pay the missing ones | The trace ended at a receipt without a height | It fails, and names the report |
| A repair took the originals of discarded blocks from another backup, and exited 0. Their IDs were then refused, and the audit failed for good | A substitute has the hash of its original, so the hash chain accepts both | Fixed: see below |
| After `--waive-archive` and `--discard-lost-history`, nothing ever expired, and the status failed | The expiry required the chunks from the cold height on, which such an archive leaves at 0 | Fixed |
| The runbook's order revived a voided hold. A closed account kept the money of a lost sweep. A resent group had a final and a rejected member | Operations are lost one by one, and a void precedes the resend of its hold | The runbook and the report say so |
| `backup --to` a copy that ends within a lost range advised a later start | It passed on the node's error | Fixed |
| `--repair --verify` failed in 7 of 22 runs after all of `shards/` was deleted, with a snapshot every 3 s | Each time it named a snapshot that was being written during the damage. The next run succeeded | The runbook says to repeat it |

## Telling a substitute from its original

| Option | Verdict |
| --- | --- |
| Compare each block's old root with the previous one's | It finds the error at the shard's next proven block, long after the choice of a chunk |
| Take the losses from the orderers' state | That may be damaged or precede the loss, and `--without-cluster` has no other |
| **List the substituted ranges in the manifest** | Chosen. The writer adds them as it replays, and a repair takes only the prefix of an unlisted chunk that agrees |

At first the list did not tell two attempts at a recovery apart that start at the same block of a shard. An interrupted attempt, a second one with other lost shards, and damage at those heights then gave
the first attempt's substitutes, which keep other payments. Two unit tests reproduced that with constructed chunks.

| Option | Verdict |
| --- | --- |
| Accept only a chunk that has the loss's last substitute, with the recorded root | No change of a format, but the intact chunks of any loss above one chunk (4 MiB) would count as lost |
| Delete the chunks of earlier attempts | A copy of the location or a bucket with retention keeps them |
| **A hash of all shards' lost ranges in each substitute, the manifest and the chain's record** | Chosen. Up to 10 bytes for each substitute. Attempts with the same ranges build the same substitutes |

The search for the chunks of damaged manifests had the repair's fault too: it took the first chunk that continued the hash chain. Cold reads then got a substitute of an interrupted recovery for a proven
block, or the reverse, and a new manifest could list it. That search runs on a node, so it now compares each chunk with the losses in the chain's configuration.

## A unique reference whose reservation is lost

The reservation is on the shard of the reference's hash, and the account on any. After the loss of the former, `FindAccounts` called the reference free, and a creation with another placement made a second account.

| Option | Verdict |
| --- | --- |
| The operator repeats each creation with its placement | The first rule. It races with the backends once the shard is reopened, and needs their records |
| The recovery rebuilds the reservations from the other shards' blocks | A new rule for substitutes, and a creation can be ordered long after its reservation |
| **A free reference of a shard that has ever lost blocks is searched on every shard** | Chosen. The creation's ID derives from the reference, so that is one more round of reads, and nothing is written |

Those references then need every shard to answer, for good. A reservation whose account is lost was never a problem: the next creation makes a new account on that shard.

## What held

- **Lost blocks:** two and three shards lost together, two commands at once, the survivors killed during the command, a second loss during the suspension, wiped disks without `--lost`, and the flag during a failover of a healthy
  cluster. Refund totals, `upTo`, escrows, assets, unique references, statements and the live feed were right, as were a resend of every ID and a later repair, restore and audit.
  A lost node that was only paused still answers lookups from its own copy once it resumes, so the runbook's first step matters.
- **Lost history:** no resend of a random, current, backdated or future-dated ID paid, and no refund exceeded its payment. That was so after a new location and after lost chunks with every table, before and after a restore.
  Three lost locations in a row, imported references, a wiped node during the switch and the extension of a copy worked.
- **Repair:** ten rounds of random damage with 20 snapshots or more, each with three runs that were killed after 0.1 to 1.5 s; SeaweedFS, with and without a cluster; nodes of 34da23f, alone and mixed.
- **Manifests,** in a build that keeps 4: two uploaders paused for 14 s, a read-only copy, a repair, a move and a restore.

**Not checked:** state-only replicas during either loss, a large shard or location, and the deletion of manifests in S3.
