# The national peak with its backup on

**Questions,** which need a billion accounts and a million payments a second, and so about 640 cores:

1. Does the one uploader stay within 5 s of the chain at that rate, with most blocks in other regions?
2. What takes the time in the 12 s after a region's loss, and what refuses payments at its return?
3. What are the tails now?

The machines were [those of the earlier runs](national-peak.md), with SeaweedFS in the second region. Each column is one run on other hosts, and each cell has single calls and then calls of 39. No answer was wrong, and no log has a panic.

| | First, 170 s | Second, 115 s | Third, 600 s |
| --- | --- | --- | --- |
| Build | Before [the changes for a region's loss](region-loss-and-return.md) | After them | Nearly final |
| Withheld from the nodes | 4% | 5% | 9 to 21%, and up to 53% from one |
| Final p99, ms | 1,332; 2,527 | 1,152; 1,894 | 3,381; 4,284 |
| Refusals | 10; 278,346 | 0; 0 | 430,479; 2,492,389 |
| Worst second of the region's loss, s | 2.7; 3.6 | 2.2; 2.9 | 2.4; 2.8 |
| Of its return | 1.6; 5.0 | 1.4; 1.7 | 1.4; 2.3 |
| Upload lag | 30 s after 80 s, beside a snapshot; then the store was full | The store failed at 14 s | 63 s at the median, at most 88 |

Both failures of the store were my setup: its volume servers had the port of the master's own, so only that one took data.

| Phase of the second run, ms | p50 | p90 | p99 | p99 of the last node |
| --- | --- | --- | --- | --- |
| The block is open | 237 | 252 | 278 | 431 |
| A majority has the body | 55 | 92 | 122 | 534 |
| Waiting for a prover, of which for a worker | 30; 4 | 64; 8 | 202; 21 | 655; 96 |
| The proof | 369 | 437 | 492 | 501 |
| Ordering | 79 | 124 | 210 | 862 |

Its nodes computed for 27% of the time, spent 7% in the kernel and 21% in tunnels, and were 37% idle. The limit is about 860 ms at p99, from the block, the proof and two round trips of 60 ms, and its typical second had 890. The last node was starved for some seconds after the step.

**The third run's tail** came at the step and from 180 to 230 s. The shards refused mostly for the age of their backlog. In that second period the host withheld 41 to 46% of one node, which never declared itself starved. Its peers were only a third idle, and themselves contended.
[That rule](starvation.md) then moves nothing, which is too cautious among 24 nodes.

## The upload

**The goal of 5 s is missed.** The peak writes about 56 MB/s. The first uploader wrote 26 to 52 MB/s, and its successor in the store's region 34 to 76, on nodes that were 22 to 42% idle. So the lag grew to 88 s, and then stayed between 57 and 78.
The first snapshot did not end within the run, and the verified height stayed 0. The benchmark's 2.4 million a second leaves out the transport and the node's other work.

**A further question** needs that size again: which part of a step takes the time, and do longer steps help?
