# `pollard bench` falls behind when it resends, and gives no cause for a failed read

**Found** in [the run at the brief's size](brief-size.md). With `--retry-refusals` the generators sent up to 20 s late, so their latencies measured themselves. And a third of the failed reads were not counted as refused, with no other cause given.

## The lag

Each timeout and each resend had its own `time.AfterFunc`, which starts a goroutine when it fires. Under overload tens of thousands of them were runnable at once, and each took the client's mutex and the recorder's.
The schedule is one goroutine, which takes the same mutexes for each call. Go's mutex is first in, first out once a waiter is 1 ms old, so the schedule sent one call for each pass of the whole queue.
This cause is read from the code, and the fix's effect agrees with it. No mutex profile was taken.

`timerbatch.Group` runs all callbacks of 5 ms in one goroutine. A stopped timer leaves its list at once, so a call that has ended is not kept until its timeout. `timerqueue` cannot remove an entry, and would have kept 30 s of calls.

`scripts/benchmark overload-resend` with `SCALE=0.4 NODE_CORES=1`, 2 shards and a million accounts, on 10 cores. The servers are the same build in both. One run each:

| | Schedule lag p99, ms | Generators' cores | Final a second | Final p99, ms |
| --- | --- | --- | --- | --- |
| A goroutine for each timer | 7,152 | 9.4 | 21,558 | 11,067 |
| Batches | 457 | 5.9 | 34,986 | 4,948 |

So much of the recorded collapse under resends was the generator's. The cores are CPU time over the scheduled time, which overstates them for a generator that runs longer. In the second run the generators still filled their cores.

**Cost.** A timeout or a first resend is up to 5 ms later.

## It was still the limit

On separate machines, with that fix, `test/plainclient` ran beside the generators. It saw a p99 of 900 to 1,120 ms while a node was starved, and they saw 12 s. After an outage it was normal 4 s after the first receipt, and they took 25 s.
They were 3 to 13 s late on 1.5 of their 8 cores. So I had declared the fix whole too early, and only the second client showed it.

A generator had 24 connections, each with a goroutine that took two shared mutexes for every response. Late timer batches piled up beside them, and during the outage every waiting call took the pool's mutex eight times a second.
A contended mutex changes owner through a thread's wake-up, which in these virtual machines takes longer than the work under it.

One generator at 15,000 payments and 30,000 reads a second with 8 connections to each node, while all nodes are stopped for 8 s. It shares 10 or 12 cores with the cluster. Each figure is one run:

| Option | Schedule lag p99, ms | Unread in its sockets | Final p99, ms |
| --- | --- | --- | --- |
| Timer batches alone | 4,825 | Not measured | 12,067, at a lower load than scheduled |
| Batches run one at a time; "no node" is cached for 5 ms; one reading goroutine of a client runs at a time, under a mutex | 57 and 447 | **2 to 9 MB** | 14,967 and 15,286 |
| **The same, but the connections queue whole frames for one goroutine** | 45 | At most 0.1 MB | 12,878 |

The second option looked right by its lag, and had only moved the delay to the responses. Its block profile had 14 goroutines waiting for that mutex, whose owner ran a third of the time. The queue's goroutine never sleeps while it has work.
HTTP/1.1 still has a goroutine for each connection, so spread such a load over more generators.

## The causes

`failed_read_count` includes the warm-up, and `refused_read_count` does not. That alone can explain the difference between them. The report now has `read_failures`, whose counts add up to `failed_read_count`,
and `failed_attempts`, which also shows the errors that a resend repaired. Words with a digit are masked, so that shards and addresses do not split a cause.

**Tests:** `TestEachFailedReadHasACause` and `TestCallbacksOfOneBatchRunInOrderAndNeverEarly`.
