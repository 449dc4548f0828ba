# Timeouts on slow machines

## Problem

A timeout that discards work and repeats it with the same value never finishes once the work takes longer than it. The simulation missed
this, because it ended its faults before it required progress. Real clusters on an overloaded machine had reached 31 ordering terms with no leader.

The scenarios came first (`test/simulation/slowdown_test.go`). They have 3 nodes, 3 shards, 0.2 s proofs and 900 cross-shard payments in 90 s, of
which every seventh needs a confirmed read. The slowdown begins in a running cluster. A second test starts the cluster under it, and then crashes the
ordering leader and two nodes in turn, which needs 8 elections. An election is an ordering campaign or a shard's new epoch. All figures are from seed 1, in simulated time.

| Every machine has | Payments not ordered, before | After | Elections after 30 s, before | After | Start and failovers, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Links of 300 ms each way | 5 | 0 | 0 | 0 | never starts; 44 elections in 90 s | 25 s; 8 elections |
| Links of 1 s each way | 900 | 0 | 15 | 0 | never starts; 28 | 81 s; 8 |
| Fsyncs of 1.2 s | 530 | 0 | 2 | 0 | 59 s; 34 | 53 s; 11 |
| Tasks off the loop of 0 to 4 s | 460 | 295 | 9 | 0 | never starts; 31 | 112 s; 12 |
| Connections that stall for 0 to 2 s | 900 | 0 | 35 | 3 | never starts; 59 | 74 s; 12 |
| Loop tasks of 0 to 20 ms | 525 | 133 | 7 | 0 | 47 s; 13 | 17 s; 9 |

"Never" means not within 90 s. The later figures include the changes to the provers' timeouts of the same time.

## Options

| Option | Verdict |
| --- | --- |
| Longer constants | They move the threshold and slow every failover. Not built |
| Only doubling on expiry | Each success resets it, so steady slowness keeps paying for expiries, and after an outage the next retry comes late. Kept where nothing can be measured: campaigns, handshakes and repeated silences |
| Mean and deviation for every delay | One pause of 5 s would raise a round trip's timeout to 5.6 s. Used for disk writes and scheduling delays. Round trips keep their recent minimum, which one fast sample restores |
| An estimator beside each timeout | A request that times out gives no sample, so the estimate would never catch up. Not built |
| **The old constant as a floor, and otherwise a multiple of one measured step per node** | Chosen. The node already probes the orderers five times a second |
| Widening one peer's timeout after its outages | A flapping link would look healthy and get the leadership back. Not built |
| **Widening all timeouts when most peers have repeated outages** | Chosen. Replacing a peer gains nothing then |

Raft's check of its quorum has a period that is fixed at construction. That timer is now disabled, and the election steps `MsgCheckQuorum` itself.
`ProgressTimer` first had jitter. No owner needed it, since candidates already go in a fixed order.

## Each mechanism by itself

Each row is a build with that one mechanism removed, beside the complete build of its time. So the last column differs a little from the table above.

| Removed | Scenario | Without | With |
| --- | --- | --- | --- |
| The quorum period covers a round trip | Start over links of 300 ms | never | 12 s |
| Widening for most peers | Stalls | 900 not ordered | 0 |
| An orderer keeps a read for two round trips | Start over links of 1 s | never | 41 s |
| The router's resend waits a step; a resend voids the reply that is due | Links of 1 s | 259 not ordered | 0 |
| The cap on age includes 10 steps | Fsyncs | 532 not ordered | 0 |
| The cap on blocks grows to 49 | Links of 1 s | 53 not ordered | 0 |
| A pending save counts as a step | The first seconds of slow fsyncs | 2 refused | 0 |
| Proposals and reads wait 8 steps | Links of 1 s, slowest payment | 97 s | 14 s |
| `wait_timeout` is 8 steps | The same | 129 s | 16 s |
| Candidates are a log write apart | Start and failovers with slow fsyncs | 36 elections | 12 |
| A connected leader gets 4 steps to learn of its epoch | The same with slow tasks | 21 elections | 10 |
| A campaign includes the widened timeout | The same with stalls | 21 elections | 15 |
| So does the comparison of orderers | The same | 19 elections | 15 |
| A replica that is often slow must be better for longer | Stalls, after 30 s | 6 elections | 1 |
| The outages of successive leaders count together | Whoever leads pauses for 1 s, pauses 26 to 50 | 20 elections | 0 |
| Retries of reads back off | 20 s without a reply | 239 requests | under 80 |

Two more changed nothing and were removed: a longer wait of a read for its height, and a leader's timeout that doubled with each term without a commit.

The slowest payments of `TestFailovers` stayed within 40 ms of their earlier values, or fell. Every timing assertion of the orderers' scenarios is unchanged.

## Wrong guesses

- The step first used the round trip to any majority. A saturated leader is not in that majority, and each retry of a read cost it five messages, so its
  queue grew to 20 s. With the leader's reply included, 0 of 24 seeds left a shard without payments, against 2.
- The simulator has no dials. The real transport abandoned each after 500 ms, so processes 300 ms apart could never have connected. One dial now continues for 3 s beside the later ones.
- A random seed found a node without a snapshot for 40 s. Over irregular links every orderer seems faulty at times, and each move restarted the download.
- Two estimates outlived their cause. Idle nodes kept a step of 1.6 to 2.3 s for 30 s after slow fsyncs had ended, so samples now expire. One long pause of a process
  raised its connections' timeouts to 64 s, so a sample of the scheduling delay now counts for at most the present estimate.
- A timeout that follows the step must be computed when it is checked. A body's resend was scheduled when it was sent. On a real cluster, the first reply after a partition of 5.8 s
  counted as a round trip, so the next resend came 3 × 4 × 5.8 s later, and the shard was stuck for 70 s with a healthy leader. 600 seeds had not shown it. Resends of bodies, claims, forwards and reads now shorten when the step falls.
- Twice the longest gap is too little where gaps have a long tail. One virtual machine stalled for 0.2 to 0.5 s every few seconds, and a shard changed its leader five times in 30 s.
  A timeout that expires falsely although it has already grown now becomes four times the gap. The first false timeout costs no more than before. The gain was not measured by itself, since 1 run in 20 had such a machine.

## Cost without a fault

Alternating runs of 20 s at 60,000 transfers/s on one idle machine of 32 cores, with 40 million accounts. The later commit also has ledger time, the provers' queues and the check of the data directory.

| | 9a5979e | 0697c7f |
| --- | --- | --- |
| Final p99 | 1,280, 1,254, 1,208 ms | 1,225, 1,212, 1,239 ms |
| Accepted p99 | 12.4, 11.0, 11.0 ms | 10.8, 10.6, 11.0 ms |
| CPU time of the nodes; of the orderers | 101, 88, 85 s; 31, 26, 26 s | 88, 85, 90 s; 27, 27, 27 s |

## Real processes without CPU

`TestScenarios/Starvation` puts ten processes on one core beside 20 busy loops. Together they got 37% of it, 3 to 5% each, so a proof of 0.2 s took about 4 s.
The times are those until every shard had ordered a new operation. They are single runs, not alternated, and the first row's race runs were on other machines.

| Build | With the race detector | Without |
| --- | --- | --- |
| The protocol's timeouts above | 152 s, and three times over 180 s | 37 s |
| The transport counts its own ticks and its own wait for a core | 167 s | |
| Acknowledgements carry the receiver's wait for a core | 121 s | |
| A node renews its leases on proofs by the clock, and extends them by its own lateness | 51, 77 and 74 s | 34 and 23 s |

The second row was the obvious fix and gained nothing: the orderers were less starved than the nodes, gave up on them, and each new handshake kept the nodes starved.
In the third, no connection was replaced in the first minute, but two shards' oldest blocks waited 70 s and one node had lost 8 jobs. It renewed leases every 20 of
its own late ticks, while the prover ended them by its clock. The 51 s are from a first version of that fix. The fix is no gain everywhere: with simulated nodes that pause for
0.3, 0.7 and 1.5 s at a time, the jobs per proof went from 1.15, 1.32 and 1.05 to 1.00, 1.35 and 1.26.

A starved node's profile of 20 s had no hot spot: 42% in the race detector, 15% in the shards' loops, 12% in the ordering client and 10% in API handlers.

## Limits

The history checker cannot see a node's step. It allows 49 unordered blocks instead of 26 after any read above 300 ms, which most fault scenarios have.
With a fixed cap of 26, payments over links of 1 s are refused.

Of 200 random seeds with every link, disk and loop 10 to 100 times slower, 47 made no progress before, and 2 afterwards. One of those was copying a store of 29 tiny files, at a round trip each.
The other had snapshot chunks of 500 bytes and 8 retained entries, and a node needed one snapshot after another. The slow seeds now use production sizes of chunks and segments, and 300 of 300 pass.
With one block per proof, slow provers cannot keep up with these seeds' load, and 3 of 200 refused every probe for 90 s while their chains grew. The slow seeds therefore leave that limit out.
A leader whose loop is saturated but which still sends messages keeps its leadership for long, since its own ticks decide the handover.
The uploader still gives a remote replica a fixed 2 s for bodies, so over longer round trips the upload of history falls behind.

## The resulting rules

| Observation | Effect |
| --- | --- |
| A node's **step**: its round trip to the ordering majority, with a margin, plus a write to its disk. At most 8 s | Proposals, confirmed reads, `wait_timeout` and `chain_down` wait at least 8 steps, a new leader gets 4, and resends 1 to 3 |
| Most peers have repeatedly been silent beyond the longest normal timeout | The timeouts of all peers double each time, up to 8 s, until 10 s pass without such a silence |
| A handshake gets no bytes for 3 s, or a connection none for 1.5 s | It is replaced. Both timeouts double, up to 8 times their value, until 10 s of timely acknowledgements |
| Either end of a connection waits for a core | Its timeouts are at least 8 such waits |

Processes connect over round trips of up to 3 s. In the simulator, every payment becomes final with links of 1 s each way, or with
fsyncs of 1.2 s. On still slower machines every shard progresses, but refuses part of its load.
