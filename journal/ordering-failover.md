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
