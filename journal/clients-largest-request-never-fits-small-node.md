# An export and the largest batch never fitted a small node

**Found by** an independent test of the clients.

**How it showed.** On idle nodes, two valid calls got `resource_exhausted` on every retry: an export of 8.5 million accounts with `GOMEMLIMIT=340MiB`, and 8,192 splits of 21 credits each with 190 MiB.

## The export: fixed

**Cause.** Its window was always up to 8 Mi accounts, or 54.5 MB with a response, and an export must leave 3/8 of the memory for calls free.

**Fix.** The window takes at most a quarter of that memory. **Cost:** a node with under 192 MiB for calls reads more windows, each of which repeats the shards' scan above the height. That was not measured.

**Test.** `TestExportOfManyAccountsFitsASmallNode`.

## The batch: open

**Cause.** A call reserves four times its bytes, 1 KiB for each element and 128 bytes for each credit. That is up to 88 MiB, and the least memory for calls is 48 MiB. The refusal has no effect, and smaller batches pass.

**Options, none tried.** A higher minimum, or admitting a lone call above the limit, lets one caller take half of such a node's budget, and the latter refuses other tokens meanwhile. `invalid_argument` would be wrong where the limit is low only for a
moment, since it follows the live heap, or only on one node.

**The estimate is not the fault.** A request of 8,192 splits with 64 credits each has 3.3 MiB. After a collection, it held 41 MiB once decoded, 51 MiB with its operations and 53 MiB with one
encoded forward. That is above 48 MiB before any garbage, receipt or copy in the leader. A node has that minimum when its state leaves it no more, so admitting the call could exhaust its memory.
Only a decoder that builds no message for each credit would make it fit.

**Test.** `TestKnownBugLargestBatchOfSplitsFitsAnIdleSmallNode`, an expected failure.
