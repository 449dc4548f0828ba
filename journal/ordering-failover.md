# Ordering failover within 0.6 s, without spurious elections

## Problem

When the ordering leader dies or pauses, finality stops for everyone. The target is a pause of at most 0.6 s in all: detection,
election, the nodes' discovery of the new leader, and their resends. A short timeout meets it, but elects on every hiccup of a
machine whose cores are full of provers.

## Options for the election timer

These figures are calculated. Only the last option was built.

| Option | Tolerated silence | First campaign | With the successor dead too |
| --- | --- | --- | --- |
| Raft's random timeout, 300 to 600 ms | 300 ms | mean 360 ms, worst 600 ms; a split vote adds 300 ms or more | mean 375 ms |
| Raft's random timeout, 150 to 300 ms | 150 ms | mean 180 ms, worst 300 ms | mean 190 ms |
| **A fixed order after the last leader, 50 ms apart** | 350 ms | 350 ms; a split vote adds 100 ms or more | 400 ms |

Followers never tick raft. They call `ForgetLeader` after 300 ms and `Campaign` in their turn. This also removes raft's use of
`crypto/rand` from every decision, so a simulation replays from its seed. Timeouts count ticks, so a resumed process suspects nobody.

The rest of the pause is kept near zero. A new leader tells every node at once, without waiting for a heartbeat. Nodes keep their
pending proposals and resend them in order. A result travels in the stream, so it does not matter which orderer took the proposal.

## Measured

`pollard up --accounts 40000000` on one 32-core EPYC, `pollard bench --rate 60000 --skew 0.99 --timeline-interval 10ms`, 0.2 s proofs.
In each run the leader got SIGKILL five times and SIGSTOP five times, and came back 2 s later. The pause is the gap between final
receipts at the client. Other work overloaded the machine, so transfer latencies of these runs mean nothing.

| Run | Load average | Pause after SIGKILL | After SIGSTOP | After SIGCONT | Extra elections |
| --- | --- | --- | --- | --- | --- |
| 1 | 58 | 360 to 420 ms | 380 to 440 ms | 270 to 390 ms | 1 |
| 2 | 33 | 340 to 380 ms | 370 to 380 ms | 160 to 390 ms | 1 |
| 3, after the fix below | 75 | 370 to 430 ms | 380 to 440 ms | none of 150 ms or more | 0 |

No run dropped a transfer, gave a wrong answer or changed a shard's epoch.

## The surprise: the return cost as much as the failure

Each SIGCONT stopped finality again, and twice for long enough to elect another leader. Simulated time had shown nothing, because there
CPU work is free. A paused orderer queues 40 heartbeats in 2 s and answers them all at once. Raft sends a probing follower a full append
for *each* response, and the leader encoded each of them, up to 1 MiB of fresh memory, on the loop that sends heartbeats.

Three changes went in together, so their separate gains are unknown: an append to the same peer at the same index is sent at most every
100 ms, entry data is shared with the transport instead of encoded on the loop, and an append holds 256 KiB.
`TestResumedOrdererGetsEachEntryAboutOnce` keeps it so.

## Other findings

- A node that hears the orderers but cannot send to them looked healthy and kept its shards for ever. The whole-cluster simulation found
  it. Heartbeats now acknowledge the node's subscription.
- A leader with a stalled disk still commits through its followers, but applies nothing itself. Nodes therefore compare every orderer's
  announced index with their own, and leave a source that lags by 125 ms.
- The whole cluster, confined to 2 cores that other work also used, survived one SIGKILL and one SIGSTOP of the leader in 30 s with
  no extra election.
- Without faults, 14 minutes on 6 cores with the provers saturated (5,000 transfers/s offered, 2,581 final) saw no election and no epoch
  change, while the machine's load average was 60 to 115. The full 30 minutes at peak were not run here.

## A crash needs no timeout

When a process crashes on a working machine, its peers' connections close and its address refuses new ones. The transport now dials
again 5 ms after losing a connection, and reports a refusal as `PeerExited`. Orderers then skip the 300 ms, replicas the 500 ms, and
dispatchers the wait for a prover's report. A closed connection alone was not taken as proof, since a proxy or a firewall closes them too.

The report only shortens a timeout, so a false one costs at most an election. The simulation injects false ones. One kill each, on a
busy machine with 8 shards at 8,000 transfers/s:

| | Before | After |
| --- | --- | --- |
| Ordering leader killed: pause in finality | 648 ms | 161 ms |
| Node killed: pause in its shards' acceptance | 486 ms | 111 ms |

A paused process or a lost machine still takes the timeouts.

## From fixed timeouts to observed ones

The next targets were 100 ms for a crash, 250 ms for a pause and 30 ms for a planned stop, the same defaults for one rack and three regions,
and leaving a leader that is slow but alive. The sections above describe the design before this change.

The orderers now exchange a heartbeat every 50 ms instead of 200, with an echo for the round trip and the sender's disk latency. Each thus
knows how fast every other would commit, and all derive the same order of succession from it. The timeout of a peer follows its gaps.

| Option for choosing the successor | Why not |
| --- | --- |
| The leader names one in its heartbeats | It cannot know which followers die with it, as in a zone's outage |
| The leaderless orderers exchange positions, and the best skips the pre-vote | It saves a round trip, but one that hears the others and is not heard would raise its term for ever, and depose the leader when it returns |
| **A common order, an immediate pre-vote, and skipping whoever is known to be unable to win** | |

Each mechanism's gain by itself, from the scenarios with that one removed. The times are the slowest request, on simulated time.

| Mechanism | Scenario | Without | With |
| --- | --- | --- | --- |
| The first candidate does not wait | Crash | 50 ms and more, by design | 13 ms |
| A pre-vote that arrives too early is kept, and answered when the leader is lost | The successor loses the leader first | 85 ms | under 25 ms |
| A candidate whose log is too short is skipped | It lacks the last batch | 71 ms | under 25 ms |
| A heartbeat without a leader ends that sender's leadership at once | The leader hears nobody | 1,307 ms | under 1,050 ms |
| Of two simultaneous pre-candidates, the higher ID yields | First start in three regions | split votes, and over 2 s for three commands | one term, 1.5 s |
| A leader announces itself before its first commit | Handover to the distant region | 382 ms | under 350 ms |
| Nodes measure each orderer's lag | The former leader's packets take 150 ms | its nodes return to it: 161 ms | under 15 ms |
| Leadership moves only to a stable orderer | The leader zone's link flaps for 30 s | 10 elections | none |
| A leader must stay slow for 600 ms | All orderers slow down together | 1 election | none |

The last one was a wrong guess: a ratio between orderers was meant to ignore a common slowdown, but the leader sees its own latency rise
before the others' reports of theirs arrive.

Two more mistakes that only many seeds showed. A heartbeat that arrived between `MsgTimeoutNow` and raft's next output started a second
campaign. And once proposals went to a new leader before its first commit, reads did too, got no answer and waited 75 ms for their retry.

**Not built.** With the leader's region cut off, the first block takes a timeout and four round trips of 70 ms. The fourth is raft's probe: a
new leader sends its empty entry alone, and everything else after the acknowledgement. Repeating the probe with the first proposals would save it.
Faking the acknowledgement would too, but could commit a follower's wrong entries.

## The split

`member` had 89 methods on shared fields. It is now the wiring of parts that each own their state, and recovery is a package that sees raft
through three methods. The split found one bug: installing a snapshot dropped the batches that waited to be applied without telling raft,
which counts their bytes against a limit of 32 MiB for ever.

## On separate machines

At 60,000 transfers/s, the worst second was 13 ms above normal for a kill of the leader, 62 ms for a pause, and not above it for SIGTERM. Finality paused for
81, 197 and 37 ms, against 32 ms without a fault. With the leader's region cut off, the new leader's first commit came 300 ms after its election instead of 70.
The likely cause is that followers had never opened bulk connections to each other, and their TCP and TLS handshakes take two round trips. The simulated
network now charges those, and the transport opens each bulk connection in advance. See [losing the leader region](losing-the-leader-region.md).
