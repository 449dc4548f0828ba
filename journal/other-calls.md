# The cost of the feed, exports, statements and the other commands

## Problem

After [single calls](call-pipeline.md), every reading command was timed on inputs that nothing was tuned to: 4 million accounts on 64 shards, 310,000 to 550,000 transfers
with skewed payees in blocks of about 130, TLS, and **sleeping provers**. The cluster and the command shared 4 cores of a busy AMD EPYC host. Each figure is one run in CPU time.
The cluster's idle cost of about 0.7 cores is subtracted, so its figures are rough.

| Command | Elements | The command | Nodes and orderers | Floor |
| --- | --- | --- | --- | --- |
| `watch` from height 1 | 500,000 events | 5.3 µs each | 1.1 µs | 0.6 µs |
| `watch --json` | | 4.0 µs | 0.7 µs | |
| `export` | 4 million accounts | 0.43 µs | 0.15 µs | 0.05 µs |
| `export --json` | | 1.0 µs | | |
| `statement --json` of a merchant | 21,000 entries | 20 µs | under 1 µs | |
| `statement` as CSV | | 7 to 9 µs, mostly the process's start and page faults | | |
| `balance` | 8,000 accounts | 0.4 s in all | | |
| `audit` | 310,000 transfers and all balances | 2.6 s | 0.2 s | |
| `totals`, `status`, `blocks`, `holds`, one `balance`, the lists of tokens, assets and profiles | | 20 to 60 ms in all, of which 13 ms start the process | | |

So the commands were worse than the nodes. Commands that write, `backup` and `evidence` were not timed.

## Changes

| Change | Its share of the profile before | Result |
| --- | --- | --- |
| Generated codecs for the responses of statements, holds, the feed, exports and raw blocks | 18% of `watch --json`; half of a feed's goroutine | |
| Lines by `append`, without `fmt` and `encoding/json`; a block's time is formatted once | Most of the rest | With the codecs, `watch` 5.3 to 1.4 µs and `watch --json` 4.0 to 1.6 |
| The same for `statement --json`, which built a map for each entry | | 20 to 4 µs |
| The filter of control characters tests 8 bytes at a time | 19% of `export` | |
| An export row reuses the text of its last 13 columns | About 35% | With the filter and the codec, `export` 0.43 to 0.22 µs and `export --json` 1.0 to 0.3 |
| A feed reuses its decoder and the memory of its events | A third of a feed's goroutine | Below the noise of the idle cost |

The outputs had the same checksums before and after. The gains were not measured one by one.

**An export's memory.** A window assumed 6 bytes for an account, but one with limits takes up to 210, so 8 million could take 1.7 GB that admission did not know of. The first window now
fits the largest accounts, and each later one follows the mean size of its predecessor. Whatever exceeds the reservation is charged. That costs one more query of each shard.
A limit in bytes that the replica enforces would be exact, but the shards' ranges would then end at different indexes, and the previous release ignores it.

## Not done

- A page of 100 entries in 100 blocks costs the cluster about 0.55 ms at 2,900 pages a second on that host (8 shards, 8,000 accounts, gRPC), against a goal of 0.4. The replica has 0.3 ms: half is `pread`, and a third
  the index. The gateway has 0.05 ms, and the rest is the hop to the replica and the wakeups. Mapping the newest log segments would remove the system calls.
- An export copies each account's 128 bytes into a new array before the replica encodes it, which is a third of the nodes' cost. Smaller chunks would repeat the scan of later history and the load of a cold state.
- A live feed makes one query for each block of each shard. Feeds on one node could share them.
