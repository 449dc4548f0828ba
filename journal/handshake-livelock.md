# Handshakes that never finish

## Problem

A run of the fault suite under the race detector failed with thousands of `deadline_exceeded` and "1 violations of rule completion". No call
of the history workload waits longer than 3 s, so the record could not tell a slow cluster from a stalled one. The first guess was that the
suite had only overloaded its machine.

Five clusters at once on 8 cores, with `GOMAXPROCS=32` and the race detector, reproduced it. All five tests failed on both machines, one idle
and one beside 16 busy loops. With two clusters at once, all six machines passed. The failing clusters never became ready, although about 10%
of the CPU time was idle. Their logs had 1,538 TLS handshakes that timed out, 152 timeouts of the first message and 75 of an acknowledgement.

So the guess was half right: overload was the trigger, but the product had a livelock. A handshake had 3 s and a silent connection 1.5 s.
After either, the sender discarded the connection and dialed again 50 ms later with the same timeouts. Once a handshake took longer than
3 s, none finished, and the abandoned ones were the load that kept it so. The suite's proxies terminate TLS, which triples the cost of each attempt.

## Options

| Option | Verdict |
| --- | --- |
| Fewer clusters at once | Done too, in [the tests' budget](test-budget.md). Alone it would hide a fault that a starved production host can meet |
| Longer fixed timeouts | They move the threshold, and every partition is then noticed later |
| A growing delay between dials | It lowers the load, but a handshake that needs 4 s still never finishes, and a peer that returns has to wait. Not built |
| `TCP_USER_TIMEOUT` in place of acknowledgements | It also fires when a slow reader's window is full, and sees nothing behind a proxy. Not built |
| **Double both timeouts at each expiry, up to 8 times** | Chosen. Dials are not delayed, and 10 s of timely acknowledgements restore the timeouts |

A failed dial undoes one doubling. The kernel answers a dial for a slow process too, so a failed one points at the network. Without this,
a flapping link would reach 12 s of silence, and its recovery would wait for TCP's retransmission.

## Measured

The same five clusters on 8 cores, with only this change:

| Machine | Before | After |
| --- | --- | --- |
| Idle | 0 of 5 tests passed, on one machine | 10 of 10 on two, in 114 to 214 s each |
| Beside 16 busy loops | 0 of 5, on one machine | 4 of 5 on one. On the other, three waits ran out, and the run was cut off after 12 minutes |

The second row is about four times the demand that the cores can serve. There the connections come up and the chain grows, to height 591 in one
failure, but the orderers had reached their 31st term and had no leader when it ended. Election and proof timeouts were still fixed: see [slow machines](slow-machines.md).

## What the first version got wrong

A reviewer who had not written the change found three costs by reading it:

- A hung process still accepts dials, so its peers reach the longest timeout. They would have found its replacement after up to 24 s, not 3 s.
  A handshake now ends at the next multiple of 3 s if the peer's addresses have changed.
- The queue would have held 24 s of stale messages. It is dropped every 3 s of a handshake, as it was before.
- The receiver must wait as long as the most delayed sender, so 43 silent sockets a second would have filled the 1,024 pending handshakes,
  where it took 341. Above 512 pending ones, a new one gets 3 s again.

One cost remains: within 10 s of a timeout, a connection that goes silent again is replaced later than before. Failover does not depend on that, since it uses heartbeats.

`TestSlowPeerIsReached` fails in all three of its cases without the doubling. The tests of the address change and of the pending limit also fail without their mechanism.

With the final change, one run of `scripts/benchmark --rate 60000 --duration 180s` finalized all 10.8 million transfers with no refusal, no wrong answer and no change of a shard's
leader (40 million accounts, 64 shards, 30% across shards, 0.2 s proofs, all processes on one machine of 32 cores). p99 was 1,259 ms, with 27 of the cores taken by provers. The earlier code was not run beside it.
