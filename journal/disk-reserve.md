# Merges and the low-disk reserve

## Problem

A node refuses work below 1 GiB free, but a merge with random IDs writes up to 8 GB before it deletes its inputs. A write that fails stops the process. So did the
copy of a peer's store onto a disk that was too small.

## Options

| Option | Verdict |
| --- | --- |
| A reserve as large as the largest merge, per slot | 8 GB on a small node and 32 GB on a large one. It would refuse payments on disks that have days of room, and on most test machines at once |
| A reserve that follows the next merge | Payments would be refused for the sake of work that can wait |
| **Background work leaves the reserve alone** | Chosen |

A merge starts only if its inputs' size and 1.5 GiB are free. That is not enough by itself: other merges, the log and other programs write meanwhile. So it measures again
every 8 MB, and gives up and deletes its output below 1.5 GiB. The half GiB above the reserve keeps it from ever causing a refusal. A copy checks its remaining
size at each chunk. Deleting cold tables writes nothing and always runs.

The price of a postponed merge is one more filter probe per table for each random ID.
