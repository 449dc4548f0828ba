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

A fourth run of 125 s without faults answered it. Its build logged each step, delayed takeovers to 6 s, and allowed steps of 4 s instead of 1 s in every second half minute. That build was not kept. The uploader was 30 ms from the store, and the hosts withheld 16%.

| Median step | Steps of 1 s, two periods | Of up to 4 s, two periods |
| --- | --- | --- |
| Size, MB | 41; 42 | 92; 92, which is the limit on its weight |
| Fetch, beside the previous write, ms | 289; 294 | 627; 546 |
| **Replay and chunks**, ms | **912; 948** | **1,490; 1,540** |
| Page and manifest, ms | 117; 112 | 112; 133 |
| MB/s | 41; 40 | 49; 51 |

I had expected the fetch, which waits for the slowest of 24 nodes. It is never the limit. `AppendBlocks` is: about 0.45 s for a step and 12 ms for each MB, where the benchmark needs under 8 ms with everything.
Longer steps gain a quarter, and still miss 56 MB/s, so the lag reached 22 s. This does not divide that time between the replay and the puts, or between the node's cores, its tunnel and the store.
The next thing to try is to overlap two steps' writes, so that one's last chunk and manifest do not hold up the next one's replay.

In that run single calls had a p99 of 1,814 ms, and 20 payments were refused. Eleven generators of batches had 1,853 to 2,066 ms, and the twelfth sent 11 s late. Three nodes declared themselves starved, among them the two that lost 54 and 72% of their time.
