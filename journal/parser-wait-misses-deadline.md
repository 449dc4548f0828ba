# A parser's wait used up the time of its batch and of its stream

**Found by** an independent test of the clients, with three orderers paused.

**Symptom.** `CreateAccounts` with one unknown neighbor or asset answered after its deadline, and its valid elements were unknown.
On a stream with `timeoutMs` 500, each capture without an amount stopped the intake for 1 s, so a payment behind six of them got its receipt after 6 s.

**Cause.** A parser confirms the node's view, or looks up an ID, before it refuses an element. It had the call's whole deadline, and knew nothing of a stream's `timeoutMs`.

**Fix.** A parser gets half of the batch's time, and a stream subtracts what it took. After a wait of over 100 ms, a stream's parsers do not wait for ten times as long, and refuse such elements as `unavailable`.

| Rejected | Why |
| --- | --- |
| Skip the wait while the node knows of an outage | It learns of one late, and knows nothing of a slow shard |
| Parse the next batches meanwhile | They would have to wait anyway, to keep each payer's order |

**Cost.** A payment behind one such capture still waits for up to 1 s, once in 11 s.

**Tests.** `TestUnconfirmedNeighborLeavesTimeForTheOtherCreations` and `TestEmptyCapturesTogetherHoldTheirStreamForLessThanOneTimeout`.
