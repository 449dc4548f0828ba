# Admission at the public API

## Problem

One caller's polling must not starve payments, overload must be refused quickly, and one stalled shard must not withhold
other answers. These decisions came from counterexamples, not from measurements.

## Decisions

**Separate capacities, no queue.** With one limit on open calls, slow reads take the slots of payments. Submissions, reads, history
queries, both kinds of stream and admin calls each have a counter, and a full one refuses. The first read limit was 4,096 calls,
sized for the normal latency. That was wrong: reads of a dead shard wait 5 s, so 820 of them a second would have filled it and
refused the reads of all other shards. It is now sized for that case and counts elements too.

**Two buckets per token.** A backend usually polls and pays with one token, so a single bucket lets it starve itself. Buckets count
elements, since otherwise batching evades the limit. A plain bucket then either never admits a batch above its rate, or needs a
burst of 8,192 that makes a small limit meaningless. Ours admits while it is not empty, and may be overdrawn by one batch.

**A refused submission is a receipt, not an error.** An error would end a stream with other batches in flight.

**Two timeouts.** The router of each shard answers by the call's timeout, but it runs on that shard's loop, which may itself be
blocked. The handler has its own timer, slightly later, and reports `STATUS_UNKNOWN` for what is missing.

**Tokens are read from the node's view, not linearizably.** A `ReadIndex` per call would add a round trip to each acceptance. The
two gaps are closed separately: an unknown token triggers one `ReadIndex`, so a new token works everywhere at once; and a node
without an ordering majority for 10 s refuses submissions, because it can still reach shard leaders and would never see a revocation.

**Elements are counted before decoding.** The 4 MiB limit on a request looked sufficient, but it admits two million empty
transfers of about 200 bytes each once decoded.
