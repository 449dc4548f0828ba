# Admission at the public API

## Problem

The first design had one counter for each class of call, shared by all tokens. It counted calls and elements, not bytes, and had no notion of CPU
except a shedder that refused everyone at saturation. On small clusters, 200 unread submit streams took a node to 9.5 GB, 64 requests with two million
empty credits to 9.7 GB, and 64 callers resending one batch raised other payments' p99 from 0.9 to 9.3 s. A token limited to 10 a second got 8,192 transfers through in one call.

## Method

`PIN=1 scripts/noisy-neighbor` on one idle machine of 32 vCPUs: 3 nodes of 4 cores, 10 prover workers, 8 shards, 40 million accounts, 60,000 payments/s with
Zipf 0.99 and 30% cross-shard, proofs of 0.2 s, one run of 7 s for each load. The load uses another default token and ignores retry hints. Without a load, p99 was 553 to 663 ms.
Figures are the payments' p99 in ms, and their refusals. No answer was wrong.

| Load | 73e1cfb | Without receipt feedback and unread batches | The same, ten times the load |
| --- | --- | --- | --- |
| 500 statement readers | 628 | 616 | 644 |
| 64 that cancel statements | 645 | 633 | 589 |
| 1,024 unread feeds | 611, two leader changes, 4.4 GiB | 599 | 621 |
| 8 unread exports | 612 | 548 | 568 |
| 400,000 holds with one expiry | 997; 708 refused | 532 | not run |
| 64 with two million empty credits | 6,783; 99,745 refused | 598 | 1,734 |
| 64 resending one batch | 1,620; 12,765 refused | 638 | 1,495; 7,450 refused, 8 leader changes |
| 200 unread submit streams | 2,976; 315,795 refused | 2,540; 140,671 refused | 5,100; 30,406 refused |
| 2,000 full batches | 17,678; 120,301 refused | 4,055; 29,834 refused | 637 |

The statement loads do not reproduce the 12.5 s that had been seen on 73e1cfb with another account and cluster, so they show little about the slots.

The steps were compared on 8 shared cores, with 3 shards and 10,000 payments/s, one run each. Without a load, p99 was 507 to 687 ms. The first column had 8 threads a node, and the others 2.

| Load | Memory, waste and slots | Also the first surge limit | Also latency feedback and unread batches |
| --- | --- | --- | --- |
| Resends, ten times | 7,258; 57,138 refused | 1,021 | 565 |
| Unread streams | 12,288; 45,651 refused | 2,591; 15,777 refused | 626 |
| Unread streams, ten times | 11,567; 20,864 refused | 5,149; 25,321 refused | 647 |
| Full batches | 3,478; 44,594 refused | 5,026; 27,239 refused | 684 |

The last two changes were not measured apart. With them, the 32-vCPU runs gave 611 and 668 ms for resends, 675 and 627 ms for unread streams, 649 and 586 ms for full batches
and 579 ms for ten times the empty credits, against 593 ms, with no refusal. No full batch completed in those runs, probably because 5 cores could not generate thousands at once, so only the
streams show a flood that is partly admitted.

## Decisions

**One budget in bytes, with dynamic thresholds.** A token may hold a multiple of what is still free, as a switch shares its buffer between ports. Equal fixed
shares need a list of active tokens and waste an idle node. This rule is one comparison, gives priorities by two constants for each class, and never fills the
budget, so a quiet token always finds room. Calls and their data have separate shares: otherwise a thousand idle feeds would leave no memory for any of them to take a step.

**Every list is counted before decoding.** The first check counted only the top level. The binary walk now follows the message descriptor, and so also covers packed IDs and any list
added later. It costs about 0.15 µs per transfer, 1% of a transfer's total.

**A rate limit admits a prefix.** The old bucket could be overdrawn by a whole batch, so that no batch was refused for ever. A prefix needs no overdraft and keeps each payer's order.
A read cannot be answered in part, so one above the rate is invalid; the SDK then bisects its merged reads. Reads and submissions keep separate buckets.

**Waste delays the answer.** A refusal costs about 1 µs per operation, so a loop that ignores hints can fill any node with refusals. Refusing the token's other payments would punish a
backend for one bad retry loop. Delaying only the wasted answers slows exactly that loop. A resend is recognized by a receipt's height being at or below the node's height at its arrival, which needs no cache.
A mistake on the way: a lone token's single-call resends paid for the call, and were held to 500 a second per core. The handler's benchmark showed it as 2 ms per call.

**Slots for history, with a lease.** Go's scheduler has no priorities, so lower classes are bounded by concurrency. Without the lease, reads of a dead shard would hold every slot for 5 s.
Without the limit of one query per token and shard, slow queries would pile up behind expired leases. Charging the replica's real CPU time would be more exact, but would put a clock reading into simulated messages.

**A surge limit, since fair shedding is not enough.** Max-min fairness at saturation still means saturation for everyone. The first limit grew while goroutines waited under 1 ms, and let a token that backed off raise its usual rate.

**Feedback from the receipts.** That version failed for unread streams: accepted p99 was only 119 ms, but the provers were full. The allowance now also stops growing when receipts take 5% longer than usual,
and grows by 2% a window instead of 10%. A model of this showed another fault: the allowance shrank as soon as it sufficed, so a load that fitted was refused again and never became usual.
The cost is that a large legitimate step in load takes seconds beside another token. A token that is alone is not limited.

**A surging token's large requests stay unread.** Two hundred batches that arrive together were all read and decoded before the first refusal had been charged, which stalled the node for a second. A semaphore
would make waiting requests fill their connection's HTTP/2 window and block the one whose turn it is, so the excess is refused instead. That replaces receipts with an error for such a call; the SDK maps it back.

**No limit on one stream's unread receipts.** No test could reach the old one, 65,536: `net/http` queues a stream's window updates behind its blocked data, so an unread stream soon stops its own
sender. The memory share covers a stream that is read slowly.

**Two seconds of grace in the shedder.** When a region was lost, the node that took over 16 shards was saturated by that alone, and refused 53,550 transfers at a load that it could carry.

**A refused submission is a receipt, not an error.** An error would end a stream with other batches in flight.

**Two timeouts.** The router of each shard answers by the call's timeout, but it runs on that shard's loop, which may itself be
blocked. The handler has its own timer, slightly later, and reports `STATUS_UNKNOWN` for what is missing.

**Tokens are read from the node's view, not linearizably.** A `ReadIndex` per call would add a round trip to each acceptance. The
two gaps are closed separately: an unknown token triggers one `ReadIndex`, so a new token works everywhere at once; and a node
without an ordering majority for 10 s refuses submissions, because it can still reach shard leaders and would never see a revocation.

## Overload of one token

One idle machine of 32 vCPUs, 3 nodes of 2 threads, 16 prover workers, 12 shards, 4 million accounts, one run of 5 s after 4 s of warm-up. No leader changed and no answer was wrong.

| Offered | 73e1cfb: final/s, refusal p99 | With waste limited to an eighth of the cores |
| --- | --- | --- |
| 340,000/s | 316,800, no refusal | 321,000, no refusal |
| 900,000/s | 290,200, 47 ms | 287,500, 200 ms |
| 900,000/s with `--retry-refusals`, 3 s after 3 s | 276,800, 955 ms | 310,500, 1,887 ms |

The next load had its usual latency in its first second. I had sized the waste for 21,000 transfers/s per core, but these nodes did 53,000, so honest refusals came near the limit and the stream paused.
A token that is alone may now waste a third. Three pairs of runs on a busy machine could not tell the two settings apart: 33 to 121 ms before, and 28 to 98 ms after.
The cause of the 200 ms was not the waste limit: see [overload.md](overload.md#refusing-quickly-at-three-times-the-capacity).

## Three loads that seemed to miss 10%

Resends at ten times, unread streams and cancelled statements had shown +13 to +14%. Ten prover workers were nearly full with 32 proofs a second, and shared their cores with the
orderers, so the controls alone varied by 11%. With 12 workers on cores of their own and no change to admission, those three gave 611, 580 and 603 ms between controls of 593 and 554 ms.
The holds at ten times had timed out in their setup. With a longer timeout and 16 batches in flight, 4 million are created within 54 s, and their expiry gave 601 against 577 ms.

The generator of full batches had been short of CPU: 2 of 3,729 calls were admitted. Once it copied a template, 2,000 callers cost +11% and +17% in two runs, with about 80,000 admitted
cross-shard transfers a second. Counting a limited token's large batches twice halved that rate, and gave +8%. With 20,000 callers the same number is admitted, but accepted p99 rises from 8 to 60 ms and final p99
by 20%: each refused call has already sent its window. Pausing such a connection's reads would stop that, but behind a proxy it would delay other tokens, so I did not build it.

One run of all loads was mostly void: the host took 20 to 30% of the CPU time, and a control had a p99 of 2.8 s and 18,624 refusals. Its repetition is the table in
[the table below](#beside-a-noisy-token). There 20,000 full batches gave 605 ms, after controls of 586 and 536 ms, and 2,000 unread streams 658 ms, after 610 and 588 ms.

## A quicker surge

A second token offered 120,000/s beside 60,000/s, at an allowance of 49,000/s. This is the share of its batches that was refused in the second and in the fifth second:

| Growth per window | Refused | Other payments' p99, and without the surge |
| --- | --- | --- |
| 2% (kept) | 53%, 39% | 564, 554 ms |
| 8% | 44%, 45% | 607, 542 ms |
| In proportion to the distance from the latency limit, about 5% | 62%, 51% | 577, 572 ms |

The growth rate is not the limit. A trace on a busy machine showed the receipts' mean latency drifting by over 10% without any surge, as proof times do. The limit of 5% is thus often exceeded by itself,
and each such window takes back five of growth. A higher limit would give up the goal of 10%. The remedy is a signal without the proof's own duration, such as the wait for a prover; it is not built.

## Under a real cap

A heap profile under seven loads at once showed memory outside the budget: each HTTP/2 connection keeps a buffer for its largest frame, by default up to 1 MiB, and these were 77 of 357 MB.
Frames are now at most 16 KiB. A call's headers, up to 64 KiB, were not counted either. Afterwards no node was killed in cgroups of 512 MiB to 4 GiB.

Two gaps remain. Waste is limited per token, so eight noisy tokens can fill a node. And a node limits a surge only while another token pays through *that* node: with 2 shards on 3 nodes,
22% of the other payments were refused, probably because the node without a leader admitted the whole flood. With 3 shards none was.

## Measured isolation and memory

One machine of 32 vCPUs, with 30% cross-shard, Zipf 0.99 and proofs of 0.2 s. Nodes, provers and generators have cores of their own. Each figure is one run, of 4 to 7 s unless stated, and no answer was wrong.

### Beside a noisy token

`DURATION=7 scripts/noisy-neighbor`: 3 nodes of 4 cores, 12 prover workers, 8 shards, 40 million accounts and 60,000 payments/s. The load uses another token and ignores
retry hints. No payment was refused and no leader changed. The goal is at most +10%. Without a load, p99 was 462 to 610 ms, and two such
runs on one cluster differ by up to 9%. A cell with two figures has two runs. Only the figures of +13% and +11% are from the current limit on a step in load; the others precede it.

| Load | Payments' p99, against the mean of that cluster without a load | At ten times the load |
| --- | --- | --- |
| 64 callers resend one full batch | +5% | -2% |
| 200 submit streams that never read | -1% | +10% |
| 2,000 concurrent full batches | **+13%, +11%** | +8%, **+20%** |
| 64 requests with two million empty credits | +3% | 0% |
| 500 statement readers of one account | -1% | -2% |
| 64 callers cancel a statement after 100 ms | -2% | -1% |
| 1,024 unread feeds | +4% | +1% |
| 8 unread exports | +4% | +3% |
| 400,000 holds with one expiry, on one shard | -1% | +4% |

20,000 full batches can miss the goal, and raise accepted p99 from 5 to over 60 ms. HTTP/2 lets each call send 512 KiB before the node can refuse it, and the node must read and discard that.

### Under a memory cap

Each of 3 nodes has 2 threads and a cgroup, on a machine of 8 cores. All loads above but the holds run at once for 15 s, at ten times their size and each with its own token.
No node was killed.

| Cap | Accounts | Budget | Peak heap and stacks | Peak of the cgroup, with kernel memory and file cache |
| --- | --- | --- | --- | --- |
| 4,096 MiB | 40 million | 3,276 MiB | 2,560 MiB | 2,615 MiB |
| 1,024 MiB | 4 million | 819 MiB | 688 MiB | 743 MiB |
| 512 MiB | 2 million | 409 MiB | 403 MiB | 450 MiB |

Eight such tokens saturated those nodes: 1 to 36% of 5,000 payments/s were refused, and their p99 was 3 to 8 s. That was measured on 1a356d4, whose tokens did not share the `waste` limit.
