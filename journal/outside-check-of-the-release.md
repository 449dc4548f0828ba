# The outside check of release 5

**Problem.** The manual had been rewritten, and the call path, the linking of groups, copies, leader placement and lost blocks had changed since [the last check](outside-check-of-groups-and-holds.md).
The sinks and the first data in a location were new.

**Method.** A new checker, in Node and outside this repository, was written from the manual and the schema's comments. Each process runs in its own network namespace with TLS, behind a router that
drops packets silently. The client records every JSON call over HTTP/2 and HTTP/1.1, and some batches go through the Go SDK. Some callers disconnect, send a duplicate, cancel or never return.
The checker replays the feed in a model, and compares every recorded answer with it. With each block's `inboxCursor`, the model also knows `incoming` exactly.

## Promises and checks

| Promise | Check |
| --- | --- |
| P1: a final receipt is permanent | The feed has its status, reason, height and amount, and the receipt names that block. Every ID is looked up at the end, and the audit passes |
| P2: one history | Every node's blocks and feed are equal, as are two feeds that resume from their cursors during the faults. Every read equals the model at its height |
| P3, P7: conservation, and each credit once | The totals equal the model's and the supply. No shard consumes a credit that is not ordered, and none stays in transit |
| P4: linearizability | A read is at least as high as every earlier answer. An outcome never becomes pending or missing, and an acceptance is never `STATUS_NOT_FOUND` with its epoch |
| P5: no finality without a majority or proofs | Nothing that is sent during such an outage is final within it |
| P6: a failed prover delays only | Every resent operation has an outcome within 75 s of the last fault |
| P8: no block is repeated, dropped or reordered | Each shard's numbers and parent hashes are consecutive. A dropped execution is never ordered |
| Idempotency and refusals | An ID runs once, as it was sent. A changed resend is a conflict. An ID that only got refusals or HTTP 429 never runs, and each permanent refusal has its cause |
| A payer's order | Two transfers of one batch run in that order, also with resends, groups and an unknown payer that is created meanwhile |
| Groups | All members are final at one height, or none. Each escrow has one payout or one return |
| Limits, freezes, assets, holds, sweeps, refunds and closures | Every success is allowed by the model, and a rejection has its cause. So has the read at `asOfHeight`, for a lack of funds |
| Statements, open holds and unique references | They equal the model's, across pages and nodes |
| The PostgreSQL sink | Its rows equal the feed, and `pollard_entries` sums to the balances |
| Lost blocks | Payments that the runbook calls kept are kept, a resend pays nothing twice, and a surviving account keeps its unique reference |

**It can fail.** Each of 33 falsifications of a correct record is reported by its own rule. On ae7b531e it also reports the [lost reservation of a reference](outside-check-of-losses.md), which 7fcdc013 fixed.

## Scenarios

Most have 4 shards, 0.2 s proofs and 45 s of faults. They shared four saturated cores, so the run says nothing about times.

| Scenarios | Faults |
| --- | --- |
| Quiet, idle | None. One fault after each 7 s without calls |
| Kills, pauses, partitions, mixed | Of a node, the ordering leader, two or three orderers, a zone or all provers. Partitions are also partial or one-way |
| Disks, location, restart | Empty and old disks, also with the first data in a location. A restart of all processes |
| Drains, dead node | Drains, leader zones, SIGTERM, and a node's return after its replicas have moved |
| Overload, with and without faults | Up to 30,000 open single calls to a node with `GOMAXPROCS=1`, which are resent at once and canceled at their timeout |
| 64 shards, 3 s proofs | Kills, pauses and partitions |
| Linking | Bad input in batches, groups behind unknown payers, and a quarter of the batches through the SDK |
| State first, large paths | A build with low thresholds for snapshots, copies and standbys |
| Sink | Kills of the sink and of PostgreSQL, and a second sink beside a paused one |
| Lost blocks | The runbook's procedure, after the loss of all replicas of a shard |
| Upgrade | From release 4, back, forward, and `finish-upgrade` |

All 21 passed on e2740b02. Without the scenario of lost blocks, they had:

| | Count |
| --- | --- |
| Faults and planned changes; outages of the majority or of all provers | 182; 22 |
| Recorded calls; receipts; balances; statements | 204,489; 380,502; 103,873; 995 |
| Heights; events | 11,894; 91,220 |
| Groups; those across shards; diversions | 8,396; 4,031; 2,021 |
| Calls of the two floods; those that were shed | 544,098; 50,403 |

Another 23 runs on later commits up to 02ae9118 found nothing. They added an interrupted recovery, and backlogs of 4,800 events for the sink's concurrent inserts.
One of them reported the correct refusal of a payment to its own payer, which the workload had sent by mistake.

## What it found

No loss, no wrong balance and no wrong outcome. Four behaviours were missing from the schema's comments, which now have them:

- A resend can answer `STATUS_UNKNOWN` with `in_escrow` after its group has ended, as 23 receipts did. Resending again gives the outcome.
- A member whose escrow has timed out is `KIND_CANCEL` in lookups and the feed, without its payee or amount.
- After lost blocks, each kept credit of a split is a separate event with the same ID.
- A feed's filter also matches a diversion's counterparty, and the payee of a hold that is captured with `credits`.

## After the last fix

All 21 scenarios ran again on e0042a3a, the last commit that changes the product, six at a time on 8 cores. Nineteen passed. The two others were faults of the check:

- **Five resends of final transfers were answered `STATUS_ACCEPTED`,** which the checker forbade. Their node had been cut off just before it could learn that its blocks were ordered, and each receipt named the very block that was final.
  [An isolated node cannot know more](resend-of-final-transfer-refused.md), and no outcome changed. The manual had mentioned only refusals, and now says this too. The checker allows such a receipt only for that block, and finds nothing else in the record.
- **One of 33 falsifications went unnoticed:** a sweep that paid 1 less. The probable cause is that the model has only a lower bound for a sweep whose block also consumes credits. The unaltered record had no violation.

## Wrong guesses

- The model first let a block consume its credits before its operations, and so doubted two correct rejections. A block can consume them later, so the model now uses both bounds.
- Emptied disks seemed to test the copies, but a short history is only replayed. The build with low thresholds made 47 state-first copies in its first run.
- A flood through `node:http2` only saturated the client, and nothing was shed. The flood now writes its own frames, and fails unless calls are shed.
- After a restart of all processes, one HTTP/2 session got no answers for minutes. It had outlived its node's process, so the fault was in the client.
- With 64 shards and with 3 s proofs, three early runs missed the 75 s or their own time limit. Proofs took up to 30 s on the shared cores, and each sweep of one account waits for a round of finality.
  Those scenarios now have a lower rate and a quarter of the sweeps and overspending payments, and 64 shards have no planned changes.

## Not covered

gRPC and the stream except through the SDK, the TypeScript SDK, load balancers, tokens' scopes and revocation, evidence, Kafka, Kubernetes, restores, power loss, damaged files, wrong clocks, midnight, and the peak's rate.
The bound of the proof backlog was not measured. Dropped acceptances were rare, with 29 receipts, and the checker allows them in planned changes too.
