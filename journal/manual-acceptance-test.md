# An acceptance test of the manual

## Problem

The manual had been cut to 26,000 words, and nobody had run the disaster procedures from the new pages.

## Method

A model that had not seen the project followed the README, `docs/`, `CONTRIBUTING.md` and `--help`, at commit 0816b073. For the trial field it also opened the files that
`CONTRIBUTING.md` names, and searched the source for the check of the format, which the page did not locate.

The cluster came from `init` with a topology: five orderers, three nodes, one prover and 2 shards, as processes with TLS on loopback, on 3 cores, with a directory as the history location.
The release archive, systemd, Prometheus, a load balancer, spare nodes and S3 were not used, so the checklist was followed only in part.

The load was a TypeScript wallet on the packed SDK, with 63 accounts: onboarding with a tier, top-ups, P2P, splits with a fee, holds, captures, refunds and a statement. It recorded each operation before
sending it. `pollard sink postgres` copied the feed. After each procedure, a check looked up every recorded ID, and compared the ledger's balances with those computed from the wallet's records and from `pollard_entries`.

## Results

Each procedure ran once. Times are approximate wall-clock times of a model, which reads and types much faster than a person, and the steps overlapped.

| Step | Time | Result |
| --- | --- | --- |
| Read the manual and deploy | 3.5 min | One failed `init`, for a host in two zones |
| Find the rule for resending | Under 1 min, within that reading | `api.md` has it in one table. It lacked HTTP 499 |
| Write the wallet; SIGKILL a node and the sink under 200 concurrent callers | 1.5 min | 7,888 operations, each final and once in SQL. The slowest call took 1.3 s |
| Add a field until a lookup returns it | 3.5 min | 5 files edited. A changed resend was a `conflict`, and a long value `invalid`, with no further code |
| Lose three orderers | 7 s until `recover` returned | Nothing lost, and the generation stayed 0 |
| Lose three orderers and a node | 4 s, likewise | Nothing lost, in a new generation |
| Lose all replicas of one shard, on six nodes, after 7 s without an upload | 1.5 min | 45 final operations lost and 6 partly lost. The first `recover` failed, because the location was still absent. See below |
| Damaged location: a missing chunk, a damaged chunk and a missing shard object | 10 s | The first repair reported 5 lost heights. Another backup's chunk restored them |
| Lost location | 4 s | Balances right. Lookups of the lost heights were `STATUS_UNKNOWN`, as documented |
| Restore from a location that was 4 s behind, with all disks | 30 s | Nothing lost. The sink continued by itself |
| The same without disks | 30 s | 53 final operations lost, as documented, and redone under their IDs. The sink stopped, and was right after `--accept-loss` |
| Upgrade from release 4, with a rollback of two processes | 32 s | 660 operations, each final once. `finish-upgrade` refused while one node was old |

In the end, every check found all 63 balances equal to the wallet's records, so nobody was paid twice. SQL agreed too, apart from the treasury's opening balance.

## Findings

| Where | Finding | Change |
| --- | --- | --- |
| Lost blocks | **Following the page lost three final refunds.** Their payments were `partly_lost`, so each resend was rejected as `payment_not_found`, and the page allowed a new ID only in two other cases | Every payment whose resend is rejected is paid as a transfer. That made the balances right |
| Lost blocks | "Resend the other operations" included lost rejections, which could then pay, and sweeps, which could pay another amount. Found by reading | Rejections are cancelled, and a sweep is resent as a transfer, as after a restore |
| Lost blocks | **Following the page paid twice.** A lost account's payment to another shard is kept, but an ID belongs to its payer, so its resend from the new account paid again. Found by reading, and reproduced on a real cluster | Such a payment is not resent. The closed account's balance or debt moves to the new one |
| A suspended shard | Its refusal had the general message of `unavailable`, which lists every possible cause | It names the loss and `reopen-shard` |
| Lost processes | The cut had moved the warning about lost payments behind the command. Its last step also lacked a restore's rules for cancellations and sweeps | The warning comes first, and the step links to those rules |
| `recover --discard-lost-blocks` | For an unmounted location it advised only a restore, which loses the later blocks of every shard | It first advises checking the mount |
| Sinks | A sum over `pollard_entries` lacks the opening balance, so the treasury differed by the whole supply. The column to sum was not named | Both are stated |
| Restore | Clients need the new `ca_certificate`, not only a token. The cut had dropped that a backup by command loses more than seconds | Both are stated |
| Contributing | The example's tag was taken. The step for older formats asked for code that already exists | Corrected |
| Deployment, checklist | A host must be in one zone. The link for resends led to another page | Corrected |

The comparison of the runbook and `backup.md` with commit 563c26b6 found one more lost warning: the resend of a capture is rejected if a kept capture has ended its hold. The first change above covers it.

## Not changed

- If a directory location disappears, the uploader creates it again and writes a chunk there before it notices. On an unmounted mount point, that file stays on the local disk. `status` reports the fault.
  No manifest lists that chunk, because each needs its predecessor in the same directory. If the mount returns between the two writes, the location lacks a chunk until the next read-back has it uploaded again, and expiry waits for that.
  Creating the root only at a location's start would not help, since a mount point exists while it is unmounted.
