# The load generator

The generator shares a machine with the cluster, must reach 700,000 transfers/s, and checks every answer. It runs on
the SDK, so that routing and resending exist once and a benchmark measures what users get.

Figures are single runs on a shared 32-core EPYC virtual machine (load average up to 20), against a throwaway stub with
3 endpoints, 64 shards and 40 million accounts that finalizes after 250 to 500 ms. Zipf 0.99, 30% cross-shard.

## Reaching 700,000/s

The estimate was 2 µs per transfer, mostly protobuf. That was wrong: the first version completed half the load, and
a faster codec changed nothing. The profile showed cache misses. A final receipt arrives 400 ms after its transfer
was last touched, in a group of a few per batch and shard; the model's two random accesses alone took 0.75 µs per
transfer, under the recorder's mutex.

| Change (cumulative; 700,000/s offered for 10 s) | Final/s | CPU seconds per second of load | Peak memory |
| --- | --- | --- | --- |
| First version (commit 5dee652) | 336,000 | 5.63 | 4.2 GB |
| Generated binary codec | 341,000 | 5.42 | 3.7 GB |
| One compact record per transfer; model updates queued and applied 512 at a time, so that the misses overlap | 427,000 | 4.61 | 4.5 GB |
| Batches sorted by shard, so that a group's records are adjacent | 571,000 | 3.50 | 3.5 GB |
| A batch every 4 ms instead of every 1 ms, so a quarter of the groups | all, p99 504 ms | 2.55 | 1.8 GB |

The batch interval now grows with the rate and stays 1 ms up to 150,000/s. The wait counts as latency. A run of 50 s
at 700,000/s took 2.35 cores; resident memory rose to 1.8 GB within 20 s and stayed there, of which the model is
0.68 GB. A run of 30 minutes was not made. The only state that grows is one compressed histogram per timeline interval.

## Throughput formula

Final transfers over the duration overstates, because a backlog that drains afterwards counts. The first version
divided by the time from the first to the last receipt instead, as in the table above. On a real cluster that
completed a steady 60,000/s with latencies of up to 2.4 s, a 5 s run then reported 49,500/s, since that span includes
the spread of the latency. Now the generator counts the receipts that arrive in a window as long as the run. The same
load gave 59,200/s.

## Reads

One goroutine and one merged SDK call per read fell behind at 120,000 reads/s on a real cluster: p99 2.7 s from the
scheduled time, 3.23 cores with the transfers. Sending the reads that are due each millisecond as one batch gave 19 ms
and 1.75 cores. `--interface sdk` keeps the single calls.

## Checking concurrent answers without a history

A rejection or a low balance can be caused by a debit whose receipt is still on its way, so it cannot be judged on
arrival, and a history of 700,000 transfers a second does not fit in memory. The model keeps, per account, the opening
available balance less all final debits. A doubtful answer records the most that this value may be at the end of the
run, when it is compared. The check never accuses a correct ledger. It can miss a wrong answer that the account's
later debits happen to explain. A wrong effect on a balance is caught by the closing comparison.
