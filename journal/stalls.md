# Telling a stall from a failure

## Problem

A silence of 125 ms deposed a node from all its shards. Each lost its open block, and returned 5 s later with a second epoch. At [the brief's size](brief-size.md), on uneven hosts, 160 leaders were deposed without a handover in 15 minutes,
and a stall [dropped accepted transfers during planned changes](stall-during-a-planned-change.md).

The [timeout](failure-detection.md) already followed the gaps, but too little. Each node had to cause its own false alarm, and that was forgotten with a half-life of 15 s. Busy loops beside all three nodes caused no election even before:
**the cause is the rare long stall, not a steady shortage.**

## Design

One timeout served two decisions. Reads and relays should avoid a silent node at once, since a wrong guess costs nothing. A vote should wait. So a silent peer is now first *stalled*, which keeps only the votes, on three kinds of evidence:

| Evidence | Effect |
| --- | --- |
| Its kernel still acknowledges our heartbeats (`TCP_INFO`) | At least 250 ms. A host without power or links does not, and keeps 125 ms |
| It, or half of the peers, stalled in the last minutes | Three times the longest stall, halving every 2 minutes, up to 1 s. Stalls of processes and of whole hosts count separately |
| A node is stopping or has just restarted after that, or a drain or a placement changed, within 30 s | 1 s |

An exit still needs no wait. The decision is made once for each node. A majority of the replicas already had to agree, and an observer already left out its own stalls, by counting ticks.

Two more ways to drop transfers in a planned change turned up on the way. A stopping leader exited at once if its followers were silent at that moment, or if all of them avoided leading. It now waits for the former, and hands over to the latter.

## Each part's gain

Three simulated monitors for 30 minutes. A random node stalls for 125 to 900 ms, with a Pareto distribution. Each cell has the stalls after which both followers voted, and in brackets the mean timeout, in ms, that a paused process and a power loss would have met.

| Rule | Processes, 444 stalls | Processes, 59 stalls | Whole hosts, 444 | Whole hosts, 59 |
| --- | --- | --- | --- | --- |
| Before | 118 (516, 516) | 45 (172, 172) | 111 (526, 526) | 45 (174, 174) |
| 250 ms while the kernel answers | 83 (532, 516) | 19 (273, 172) | 108 (541, 526) | 41 (274, 174) |
| Also the history: 3 times, half-life 15 s | 18 (834, 516) | 13 (403, 172) | 19 (847, 836) | 27 (412, 363) |
| 2 times, 2 minutes | 4 (981, 516) | 4 (585, 172) | 4 (983, 981) | 5 (601, 591) |
| **3 times, 2 minutes** | 1 (997, 516) | 4 (786, 172) | 1 (997, 996) | 5 (800, 793) |
| 3 times, 10 minutes | 1 (997, 516) | 0 (975, 172) | 1 (997, 996) | 1 (977, 974) |

The history gains most. The kernel's answer keeps a power loss as cheap as before while processes stall. **Where whole hosts stall, nothing separates the two, and a power loss takes up to 1 s to detect.** Ten minutes would let one incident slow the
failovers of the next half hour.

## Real processes

64 shards, 2 million accounts, sleeping proofs of 0.2 s, and 12,000 payments and 24,000 reads a second, on 10 cores of a shared machine. Each figure is one run of 36 to 40 s. Before is 46f99182.

| `scripts/benchmark` | | Before | After |
| --- | --- | --- | --- |
| `stalls`, with stalls of up to 600 ms | Leader changes; deposed | 181; 128, and 193; 140 | **0; 0, twice** |
| | Final p99; worst second, ms | 599; 810, and 652; 902 | 720; 1,053, and 747; 1,072 |
| The same on streams, with two restarts of a node by SIGTERM | Leader changes, of which 84 are planned; deposed | 170; 96 | **84; 0** |
| | Accepted transfers dropped | 2,631 | **0** |
| | Final p99; worst second, ms | 600; 841 | 680; 1,092 |
| `node-paused` | Worst second, ms | 652, 588 | **840, 801** |

**This is a trade, not a free gain.** A shard now waits out a stall of 600 ms that a takeover cut short, and a process that hangs for good costs about 200 ms more, of which the timeout explains 125. A kill and a power loss in a quiet cluster have
the same timeouts as before, which `TestTimeUntilAVoteFollowsTheEvidence` checks.

## Making a takeover harmless

That would avoid the trade. We built none of these.

| Option | Why not |
| --- | --- |
| The router resends a dropped transfer instead of reporting it | It already does if the caller has seen no acceptance. Otherwise it only hides the drop: the second execution may differ, and a call with `WAIT_ACCEPTED` has ended |
| The old leader passes its open block on when it resumes | The claim has excluded that block for good, and the successor has executed other operations since |
| Copy each operation to a majority before its acceptance | A round trip for each, and a second replication path |
| The successor executes and proves at 125 ms, and claims only when its first proof ends | It would hide 200 ms of waiting. But routers, replicas and provers would all have to serve an epoch that the chain has not granted |
| Ask the orderers for a second opinion | A stalled node is silent to them too |

## What remains

The first stall above 250 ms, or 125 ms for a whole host, still deposes, and so does any above 1 s: `TestKnownBugFirstLongStallCausesNoElection`. A node of release 5 does not announce its stop, and votes as before. A proxy between two nodes
acknowledges for a dead host, which then costs 250 ms.

**Tests.** `TestShortStallCausesNoElection`, `TestStallDuringADrainDropsNothing`, `TestStoppingLeaderWaitsForAStalledSuccessor` and `TestStoppingLeaderHandsOverToAnyFollowerThatKeepsRunning`.
