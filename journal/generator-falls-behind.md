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

## The causes

`failed_read_count` includes the warm-up, and `refused_read_count` does not. That alone can explain the difference between them. The report now has `read_failures`, whose counts add up to `failed_read_count`,
and `failed_attempts`, which also shows the errors that a resend repaired. Words with a digit are masked, so that shards and addresses do not split a cause.

**Tests:** `TestEachFailedReadHasACause` and `TestCallbacksOfOneBatchRunInOrderAndNeverEarly`.
