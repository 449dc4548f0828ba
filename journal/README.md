# Journal

One file for each key decision: the problem, the options with their numbers, and the mistakes. An entry describes the system
as it was then, in the terms of that time. [The manual](../README.md#documentation) describes it as it is.

## Shards and failover

- [Shard replication: the chain elects, bodies are copied, nothing votes](shard-replication.md)
- [A shard core that cannot block](shard-core.md)
- [Adopting a failed leader's blocks](adoption.md)
- [Modelling and testing adoption](modelling-adoption.md)
- [Detecting dead and slow nodes](failure-detection.md)
- [A warm successor](warm-successor.md)
- [Losing the leader region](losing-the-leader-region.md)
- [A lazy state tree against a warm successor](lazy-state-tree.md)
- [A node learns an outcome from the chain, not from the leader](receipts-from-the-chain.md)
- [Moving replicas under load](replica-moves.md)
- [Time on a shard's loop](shard-loop-time.md)
- [The leader's and the router's cost per transfer](leader-hot-path.md)
- [400 million accounts](large-states.md)

## Ordering

- [Outboxes travel through the ordering chain](outbox-placement.md)
- [Orderer storage: two databases, and a log that rarely leaves the memtable](orderer-storage.md)
- [An orderer that returns with an old or empty disk](orderer-recovery.md)
- [Ordering failover within 0.6 s, without spurious elections](ordering-failover.md)
- [Finding the orderers](finding-the-orderers.md)
- [Ledger time when every clock is wrong](ledger-time.md)
- [The ordering path at millions of transfers a second](ordering-throughput.md)
- [One busy shard](one-busy-shard.md)

## Proofs

- [The proof and its cost model](proof-and-cost-model.md)
- [Verifying a proof within 0.5 ms](proof-verification-time.md)
- [Push against pull for proof jobs](push-against-pull.md)
- [Proofs per second on one machine](prover-throughput.md)
- [Cutting blocks to fit their proof](cutting-blocks-to-fit-proofs.md)
- [Proofs that outlive their node and their prover](proofs-in-flight.md)
- [Choosing provers by their speed](choosing-provers-by-speed.md)
- [Stalled provers and slow links](stalled-and-distant-provers.md)
- [Provers that leave the pool](leaving-the-pool.md)

## State and storage

- [The state tree: leaf size and hashing](state-tree.md)
- [The block log and snapshots](block-log-and-snapshots.md)
- [The ID index and the account history: Pebble against log-structured runs](indexes.md)
- [Scrubbing](scrubbing.md)
- [Memory over time](memory.md)
- [Pacing merges and copies](pacing.md)
- [Copying over a slow link](probing-bulk-copies.md)
- [Merges and the low-disk reserve](disk-reserve.md)

## History and backup

- [Backup and archive: blocks, not files](backup.md)
- [A restore must not reuse a name](restore-generations.md)
- [Continuous upload, expiry and a restore from a snapshot](continuous-upload.md)
- [Reading a shard's old history from the location](cold-history.md)
- [An audit whose memory does not grow with the history](audit-memory.md)

## Wallet rules and reads

- [Limits, debt and linked transfers without a cost for other accounts](wallet-rules.md)
- [Finding a payment, its refunds and an account's reference](finding-payments.md)
- [Reads at a height](reads-at-a-height.md)
- [Reads beside the peak](reads-beside-the-peak.md)
- [Evidence that shows one account only](evidence-privacy.md)
- [Genesis and import](genesis-import.md)

## API and SDK

- [Admission at the public API](api-admission.md)
- [The cost of the public API](api-hot-path.md)
- [Nodes that are short of CPU](overload.md)
- [One RPC stack on the API port](one-rpc-stack.md)
- [Single-transfer calls](single-transfer-calls.md)
- [Accepted latency on separate machines](accepted-latency.md)
- [Callers of a slow, silent or stopping node](relaying.md)
- [The SDK: batching, failure detection and connections](sdk.md)
- [Revoking tokens](token-revocation.md)

## Operations

- [Cluster directories, first data and certificates](cluster-directories.md)
- [Cluster versions and rolling upgrades](cluster-versions.md)
- [Revoking certificates](certificate-revocation.md)
- [The peer transport](peer-transport.md)
- [Handshakes that never finish](handshake-livelock.md)
- [Timeouts on slow machines](slow-machines.md)
- [Faults of the host that nothing reported](host-faults.md)
- [A copy of a running process](duplicate-identity.md)
- [Input that was silently misread](command-input.md)
- [One reading for every ID, number, time and host name](input-syntax.md)
- [The live page's data](live-page.md)

## Tests and measurements

- [The cluster simulation](simulation.md)
- [The outside check](outside-check.md)
- [Tests on a busy machine](tests-on-a-busy-machine.md)
- [One budget for all test clusters](test-budget.md)
- [Tests that cause what they check](causing-faults.md)
- [The code against its libraries' contracts](library-review.md)
- [The baseline](baseline.md)
- [CPU time of nodes and orderers at 60,000 transfers/s](cpu-at-the-peak.md)
- [The load generator](load-generator.md)
- [What separate machines showed](measuring-on-separate-machines.md)
- [Measuring failover](measuring-failover.md)
