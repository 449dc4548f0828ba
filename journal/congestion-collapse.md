# A congestion collapse

## Problem

In one [run of the national peak](national-peak.md), final payments fell from 450,000 to under 30,000 a second within 16 s, without a fault, and stayed there until the load ended. Blocks kept their second, while calls stayed 2 to 15 s inside nodes.

The profile showed only symptoms: the collector, and scans of the open calls. The counters showed more. The 15 nodes that were not restarted had these totals over the whole run, with its later faults:

| Counter | Total |
| --- | --- |
| Operations that leaders refused at their limit of waiting operations | 46.6 million |
| Operations that leaders refused after a wait of 3 s | 26.2 million |
| Refusals of operations that the gateways passed on | 2.3 million |
| Reads that were refused | 15.6 million |

The generators whose results we have saw 20 million final payments. A new payment with a new time-ordered ID never waits at its leader. So nearly all of the leaders' work was for late or resent operations, each of which needs a duplicate check on the disk. A router hides a temporary refusal of a
resent operation, and sends it again.

## The loops

The first two are inferred from those counters and the code. The rig below is too small and its runs too short to show them: its leaders refused nothing for those causes. The first was [reproduced later](collapse-reproduced.md).

| Loop | Change | Test |
| --- | --- | --- |
| A forward without an answer is resent after 0.2 to 1.6 s, and the router ignored replies to all but the newest. A leader whose disk reads queued for longer therefore answered nothing, and got everything again | A pending or final receipt counts, whichever forward of the epoch brings it. A refusal of an earlier forward still does not, since the resend may run the operation | `TestReceiptsThatComeAfterAResendAreDelivered` |
| One token has two slots for those reads on 8 cores, and each read had a new goroutine, which held its slot while it waited for a core | The goroutine takes the next read itself | `TestQueuedJobsDoNotEachWaitForACore` |
| The shedder always admitted 96,000 payments and 24,000 read calls a second on 8 cores. A node's share was 42,000 and about 15,000 | Those rates yield to evidence that the cluster does not serve them: see below | `TestQueueBehindTheGatewayShedsReadsAndThenPayments` |
| The SDK repeated a refused read eight times a second, and a node that only refused counted as silent | From the second refusal it waits 125 ms to 1 s, and a refusal is an answer | `TestRefusedCallTriesAnotherNodeAtOnceAndThenBacksOff` |

Hedged reads got a budget, and the ticks stopped scanning the open calls, just before. The baseline below includes both.

## Why not lower guaranteed rates

They exist because a busy host shows the same waits for a core as an overload, while it keeps up. Any constant is wrong for some shape: a payment with its reads cost 42 µs with 8 shards on one machine, and 100 µs with 64 on 24.

So a node measures whether it keeps up. `congestion.Meter` follows its forwards and its reads. If most are late for a second, it admits only a window: what finishes within the target at the present rate. A window has no dead time, unlike a rule on the latency of finished requests.

- **The median of finished requests**, since a failed peer finishes none. The age of open ones would shed at every failover.
- **Only while goroutines have lately waited for a core**, since refusals do not help a slow link or a slow history location.
- **Reads have the lower target**, so in a shared queue their window closes first.

Peers' requests are not shed where they arrive. Every gateway bounds what it has open, and a refused read would only go to the next replica, which is as busy.

## Measurements

Six nodes of one thread share two cores. They have 30 shards and sleeping provers, and one generator sends whole gRPC calls of up to 50 with two reads for each payment, and resends refusals for 5 s. The capacity with all reads is about 45,000 payments a second.
With 64 shards the fixed cost of the blocks left only 15,000. Each cell is one run of 12 s: final payments a second from the fifth second on, and leader changes. No answer was wrong, and a node's mean memory stayed under 480 MiB in all.

| Variant | 50,000 offered | 90,000 | 160,000 |
| --- | --- | --- | --- |
| Before | 51,000; 3 | 52,000; 0 | 22,000; 2 |
| Targets of 300 ms for reads and 400 for forwards, late for 0.25 s | 50,000; 0 | 79,000; 0 | 63,000; 2 |
| The same, late for 1 s | | 48,000; 0 | 37,000; 0 |
| 450 and 600 ms, late for 1 s | 43,000; 4 | 47,000; 6 | 33,000; 2 |
| Also shed reads at any wait of 250 ms in the socket | | 86,000; 2 | 59,000; 0 |
| **The same, once that has lasted 1 s** | | 65,000; 4 | 44,000; 2 |

The strict variants are better here, and were not chosen. With the first, the whole target refused 916,000 reads and 9,800 calls of payments on nodes that were 35% idle, mostly in the most distant region, whose balance reads take 130 ms. We attribute that to the windows after stalls of
the hosts, but no counter could tell. `pollard_api_congestions_total` now does. An earlier series of the fourth row, with the generator up to 9 s late, gave 16,000 and 27,000.

The pool's change alone, beside 16 busy goroutines on 4 cores, raised reads of 10 µs from 40,000 to 69,000 a second, and on idle cores from 121,000 to 167,000. The other changes were not measured alone.

`scripts/benchmark overload-batches` on 32 cores, with the first variant and 8 million accounts, did not separate the builds. On a quiet host the provers were the limit too: 98,000 a second before, and 107,000 and 119,000 after. On a host that withheld much of the time, both collapsed: 0 and 12,000 before, and 15,000 after.

In the next run of the whole target, with the first variant, 600 million payments were final through the loss of a region, and no leader refused any. The nodes also needed 30% less CPU for other reasons, so that run does not show which change prevented the collapse.

## What remains

- Leaders still change on nodes with a third of a core each.
- After a strong overload, the latency stays above a second while the callers resend what was refused, here for up to 5 s.
- One slow node is no congestion, although a whole call waits for it.
- Single calls at four times the peak queue in their sockets, where even the refusals saturate the node. That is [another cause](resends-under-overload.md).

## Wrong guesses

- We looked for the cause in the profile. A queue that starves uses no CPU, and the leaders' counters of refusals named it.
- We expected a goroutine for each read to cost the pool a factor of ten or more. The measurement above gave 1.7, so the ignored replies probably mattered more.
- We took the queues to be behind the gateway. On nodes of one thread they are mostly in the sockets, and looser targets then left the shedder off.
