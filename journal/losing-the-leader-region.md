# Losing the leader region

## Problem

With three regions 30, 60 and 70 ms apart and `set-leader-zone`, one cut removes the ordering leader, all 64 shard leaders and the nearest
provers. The worst second was 2,536 ms above normal, against 1,995 ms on 73e1cfb and a goal of 600. Every mechanism had passed its own
test. No test had combined distances, zones and provers; `TestLeaderRegionIsCutOff` now does, in a second of real time.

The simulation found the waits in the protocol. It cannot find a shortage of CPU, so a temporary build also logged each slow block's stages,
each tree build and each stall of the process.

## Causes, and each fix's gain

| Cause | Evidence | Fix | Gain |
| --- | --- | --- | --- |
| One node's timeout for one peer was 800 ms | 16 shards were claimed 0.4 s late, all by or with that node, 10 s after its own region had returned | Gaps in the first second after an outage teach nothing | Not seen again in the zone and region cuts since. The one zone cut of +536 ms had the same signature |
| A new leader opened its bulk connections on first use, and waited for dead provers' answers | Simulation | The transport opens both connections together, which replaces `BulkPing`. A claim polls the provers | 1,430 to 1,220 ms for the slowest payment, with the ranking below |
| Second candidates claimed too, since no claim can be ordered for 300 ms. Each claim starts a tree | 16 cold builds on each 4-core node, for 0.5 to 0.9 s; replication took 300 ms instead of 75 | Their wait starts when the orderers have a leader | Together with the next row, 1,366–1,738 to 906–1,161 ms |
| The survivors had 80 prover cores for a load that needs 84 | Latency stayed 350 ms higher after the failover | None in the code: the later runs have 112 | |
| A long ordering election made the nodes whose probe was older look slow | Two nodes relayed their calls and ended their streams | The probe does not count during an election | Seen in one cut of three, and not since |
| Resends came in one wave from each region, and each wave got a block and a proof | Blocks sealed 70 ms apart | The first block waits for the farthest replica's round trip | 906–1,161 to 874–1,002 ms, on other machines, so it may be less |

That old heartbeats cause the long gap is an inference: a closed socket still retransmits, so they arrive before the new connection is up.
One ordering election of nine began 370 ms late. It did not recur with debug logs or in 18 simulated cuts, and its cause is unknown.

## What remains

| Step | Time after the cut, ms |
| --- | --- |
| The heartbeats time out | 140 |
| Pre-vote and vote, 70 ms each | 290 |
| Raft's probe, and the claims' commit | 440 |
| The leaders in the far region learn of it | 480 |
| A proof that starts at once | 850 |
| Its ordering, from the far region | 1,000 |

A payment in a lost open block was sent up to 280 ms before the cut, so it takes about 1,300 ms against a normal p99 of 720. **The goal is
at the floor of this design**, and the simulation agrees: +600 to +660 ms for its slowest payment. The other 300 ms are the wait for workers.
The adopted blocks and the new ones ask for about 130 proofs at once from 112 workers, so some wait for a whole proof. With 16 shards and 80 surviving workers, the
same cut costs 648 to 701 ms.

| Not built | Would save | Why not |
| --- | --- | --- |
| Orderers hold claims during an election, and a new leader repeats its probe with them | 70 to 90 ms | Two changes next to raft, and neither helps the far region alone |
| All shards fail over to the region with the most orderers | About 120 ms | Two nodes would take every shard at once |
| Candidates prove adopted blocks before their claim is granted | A part of the wait for workers | It needs their witnesses, and a standby cannot undo a block that the claim then omits |

## Regions without a fault

An offer and a job take a round trip each, but provers were ranked by speed alone. They are now ranked by the time until their proof would
arrive. With 40 prover cores in each region that took the excess from 113 to 77 ms. It cannot reach 70 there: the two near regions have 80 cores for a
load of 84, so over 1% of the proofs pay 60 ms, on top of 30 ms for the commit. With 104 cores in those two regions it is 60 ms.

The first version counted a prover without a measured speed as infinitely fast. A distant one never got a job, stayed first, and delayed the
demand at the near ones by up to 20 ms. Declining distant offers while a near worker is free was tried against that symptom; after the real fix it gained nothing.
