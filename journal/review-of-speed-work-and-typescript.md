# A review of the speed work, the shedding and the TypeScript SDK

The code was read without its authors. Two wrong answers of the TypeScript SDK and one data race were found, and all are fixed.

## A received transfer was reported as refused

The SDK took every `ECONNREFUSED` for a connection that never came about. But Linux also gives that code to an established connection whose packets a firewall has begun to reject, once its retransmissions end.
In a network namespace with `tcp_retries2=3` and an nftables `reject` rule, a scripted node received a transfer and the caller got `REFUSED`. With the kernel's default of 15 retries, the attempt's timeout comes first.
The same script over HTTP/1.1 did not show it, since no probe shares that connection and so nothing is retransmitted. Only an error of the system call `connect` now counts.

## A consumer of the feed missed the events before a loss

The SDK throws at a response with an unacknowledged loss, and the manual says to continue from the loss's first height. A consumer that was behind, such as any new one, had not yet got that response's earlier
events: 665 in the test of lost blocks.

| Option | Outcome |
| --- | --- |
| The SDK yields the events before the loss | Not built. It has no cursor for a part of a response |
| The error names a lower height to continue from | Not built. Every other client would need the same rule |
| **The node starts a new response at a loss** | Built |

## A balance read raced with a shared Builder

A store prefetches the buckets of its overlays before it executes a block. `GetAccounts` used the same code, but holds no overlay's mutex and may run off the loop, while a leader or a standby replaces those buckets.
No balance could be wrong, and on amd64 a prefetch cannot fault. Other processors use ordinary loads, so a torn slice could have crashed the node. Only a block's execution prefetches the overlays now.
The simulation has one thread, and the tests with real processes have too few accounts to share them, so the race detector had never seen a read beside a shared Builder.

## A refusal of the whole first attempt

TypeScript reports `REFUSED` where Go reports an unknown status with an error. That stays. A unary handler runs only on a complete request, so a partial send has no effect. The submitting handlers return the seven
codes of a refusal only before they submit, and a token that ends later does not give `unauthenticated`. A proxy that resends a received call makes any refusal wrong, in both SDKs, and [is not allowed](../docs/guarantees.md#load-balancers).

## Read without a find

| Part | What was checked |
| --- | --- |
| The rest of shared accounts | The cleanup is attached to the `State` that contains the array, so any pointer into the array keeps the overlay registered. A store commits only on its loop. The tests pass with `-race` and `GOGC=5` |
| Clones in steps | Every write of a record or a slot is recorded, including those of the free list. No array shrinks or changes its position |
| SHA and AES kernels | Their tests and those of the Merkle tree pass with `GODEBUG=cpu.all=off`. For arm64 they were only compiled |
| Tagged fields | No load passes the struct's end, and no string that aliases a reader's buffer is kept. The tests of fields and credits pass with `checkptr=2` |
| Inbox window | Indexes have 31 bits, a stale head ends a chain, and the projection needs only the fields that the ring keeps |
| Bitmaps | Only a table with a local value gets one, and only blocks of format 5 have such values. The previous release was not run for this review |
| Cached refusals | The cache lasts for one read of one connection, and a call that matches never reaches the handler. The cache and the gateway both take the first of repeated headers. A tunnel's added header can only prevent a match |
| `bench --whole-calls` | Each receipt is compared with its key, and each account with its ID. A transfer in doubt is resent before the balances are checked |
| The simulation's tolerated faults | The only change is a wait for the phase's calls, which adds a check and removes none |
