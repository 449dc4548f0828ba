# An orderer that falls 200 ms behind

## Problem

In `BenchmarkRegions`, a single orderer [fell about 200 ms behind](returning-nodes.md#the-return) every 5 to 20 s without a fault, and that second's p99 rose. Its loop did not stall. The suspects were its disk and TCP.

## Trace

Three regions in network namespaces with an MTU of 1,500, one node each, 8 shards, 40,000 payments and 80,000 reads a second, and sleeping provers, on 10 cores. A temporary build logged each entry's age when it entered an orderer's log and when it was
applied, and the duration of each write. Beside it, `ss -ti` sampled the connections about every 100 ms.

| Time | Orderer | Age at arrival, ms | At its application | The leader's bulk connection to that orderer |
| --- | --- | --- | --- | --- |
| 7:05.0 | 3 | 221 | 223 | `cwnd:4`, 169 KB queued |
| 7:05.9 | 2 | 195 | 204 | `cwnd:4`, 125 KB |
| 7:10.6 | 5 | 196 | 200 | `cwnd:4`, 210 KB |
| 7:21.4 | 5 | 202 | 205 | `cwnd:4`, 216 KB |
| 7:24.1 | 3 | 218 | 223 | `cwnd:4`, 140 KB |

Those are all lags of the run. The entries arrived late, and the slowest write took 51 ms.

## Cause

BBR, the default of that kernel. If it has seen no new minimum of the round trip for 10 s, it limits the connection to four packets for 200 ms (`PROBE_RTT`). Each connection has its own period, which is why one orderer lagged at a time.
Block bodies and the replies to reads paused in the same way.

## Options

| Option | Verdict |
| --- | --- |
| Advise against BBR | The manual already did, for another reason, and our own runs ignored it |
| Set the default in `deploy/sysctl/pollard.conf` | It changes the whole host, and a cluster in one region does not install that file |
| Always use one algorithm | It would replace CUBIC or DCTCP for nothing |
| **Replace only BBR, before each dial** | Chosen. CUBIC if the host allows it, and otherwise Reno. Only the dialer sends data |

One run of 39 s each:

| Host's default | Peers' connections | Oldest entry at arrival, ms | Entries above 150 ms | Balance p99 from c, ms | Worst later second from c, ms |
| --- | --- | --- | --- | --- | --- |
| BBR | BBR | 221 | 13 | 113 | 759 |
| BBR | Reno, by this change | **43** | 0 | 80 | 728 |
| BBR | BBR, by `congctl bbr` in the route | 227 | 20 | 117 | 878 |
| Reno | Reno | Under 110 | 0 | 83 | 611 |

A normal second has 605 ms. Two more runs with BBR had balance p99s of 152 and 107 ms.

## Cost, and what remains

- A loss-based control is far slower on a long link that loses packets. Such a cluster needs `congctl bbr` in its routes, which the third row confirms to win. We measured neither a lossy link nor CUBIC, which that kernel does not allow.
- With BBR as the default, five seconds still had 660 to 730 ms, and with Reno none. The API's connections still use the default at both ends, and the first run's samples show them at `cwnd:4` too. We did not trace those seconds further.
- A slow write delays an orderer as well, since it applies only what its own disk has. That did not occur here.

**Wrong guess.** By calculation the checkpoint has about the same period, and it flushes the log's memtable. It was our first suspect.

**Test.** `TestPeerConnectionReplacesOnlyBBR`, which fails without the change on a host whose default is BBR.
