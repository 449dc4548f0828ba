# Journal

One file for each key decision or bug: the problem, the options with their numbers, and the mistakes. An entry describes the system
as it was then, in the terms of that time. [The manual](../README.md#documentation) describes it as it is.

## Shards and failover

- [Shard replication: the chain elects, bodies are copied, nothing votes](shard-replication.md)
- [A shard core that cannot block](shard-core.md)
- [Adopting a failed leader's blocks](adoption.md)
- [Modelling and testing adoption](modelling-adoption.md)
- [Detecting dead and slow nodes](failure-detection.md)
- [A warm successor](warm-successor.md)
- [Three regions, with callers in each](regions.md)
- [A region's return, and a killed node](returning-nodes.md)
- [Losing the leader region](losing-the-leader-region.md)
- [A lazy state tree against a warm successor](lazy-state-tree.md)
- [A node learns an outcome from the chain, not from the leader](receipts-from-the-chain.md)
- [Rejections rest on ordered state](rejections-rest-on-ordered-state.md)
- [A failure whose cause can lapse is recorded](recorded-failures.md)
- [Moving replicas under load](replica-moves.md)
- [Replacing dead nodes without an operator](dead-nodes.md)
- [Repairing a shard without a majority](shard-repair.md)
- [Copying a new replica's state before its history](state-first-copies.md)
- [A dormant account's statement as the index grows](dormant-statements.md)
- [Rebuilding a shard from the location](rebuilding-from-the-location.md)
- [Continuing a shard whose last blocks are lost](lost-blocks.md)
- [Time on a shard's loop](shard-loop-time.md)
- [The leader's and the router's cost per transfer](leader-hot-path.md)
- [400 million accounts](large-states.md)
- [Moving the load of a starved node](starvation.md)
- [Telling a stall from a failure](stalls.md)
- [The end of an outage](end-of-an-outage.md)
- [The seconds after a region's loss, and the refusals at its return](region-loss-and-return.md)

## Ordering

- [Outboxes travel through the ordering chain](outbox-placement.md)
- [Orderer storage: two databases, and a log that rarely leaves the memtable](orderer-storage.md)
- [An orderer that returns with an old or empty disk](orderer-recovery.md)
- [Resuming without lost processes](forced-recovery.md)
- [Ordering failover within 0.6 s, without spurious elections](ordering-failover.md)
- [Finding the orderers](finding-the-orderers.md)
- [Ledger time when every clock is wrong](ledger-time.md)
- [The ordering path at millions of transfers a second](ordering-throughput.md)
- [One busy shard](one-busy-shard.md)
- [A new node could be admitted before the orderers had synced its addition](ordering-addition-reported-before-its-fsync.md)
- [Two ways in which a fork went unnoticed](ordering-two-missed-fork-detections.md)
- [A forced recovery could drop or replace final blocks at the end of the log](recovery-drops-the-uncommitted-end.md)
- [`cluster recover` took missing evidence for no objection](recovery-takes-missing-evidence-for-consent.md)
- [Reads beside slow orderers](reads-beside-slow-orderers.md)
- [An orderer that falls 200 ms behind](orderer-lag.md)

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
- [Long proofs on uneven and scarce provers](uneven-provers.md)
- [The wait for provers was a wait for the node's link](saturated-node-link.md)

## State and storage

- [The state tree: leaf size and hashing](state-tree.md)
- [Block format 5: tagged fields and long records](state-layout.md)
- [The block log and snapshots](block-log-and-snapshots.md)
- [The ID index and the account history: Pebble against log-structured runs](indexes.md)
- [Scrubbing](scrubbing.md)
- [Memory over time](memory.md)
- [Pacing merges and copies](pacing.md)
- [Copying over a slow link](probing-bulk-copies.md)
- [Merges and the low-disk reserve](disk-reserve.md)

## History and backup

- [Backup and archive: blocks, not files](backup.md)
- [S3, load balancers and systemd as they behave in production](outside-services.md)
- [A restore must not reuse a name](restore-generations.md)
- [A restore uses every surviving copy](restore-from-survivors.md)
- [Continuous upload, expiry and a restore from a snapshot](continuous-upload.md)
- [Fencing is a seal on the chain](seal.md)
- [Reading a shard's old history from the location](cold-history.md)
- [One history mode: a body is deleted only if the nodes can read it back](one-history-mode.md)
- [One repair: derived objects are replaced, and a loss is recorded](one-repair.md)
- [The uploader removes old manifests](bounded-manifests.md)
- [Two drivers write a location](two-upload-drivers.md)
- [An audit whose memory does not grow with the history](audit-memory.md)
- [The upload at a national peak](upload-at-the-national-peak.md)
- [The audit's time is in its accounts](audit-speed.md)

## Wallet rules and reads

- [A statement page reads only its own records](statement-pages.md)
- [The cost of the feed, exports, statements and the other commands](other-calls.md)
- [Sinks for PostgreSQL and Kafka](feed-sinks.md)
- [Limits, debt and linked transfers without a cost for other accounts](wallet-rules.md)
- [A model of the wallet rules, and ten mistakes in their design](wallet-model.md)
- [Limit profiles: rules that each shard adopts, and their cost](limit-profiles.md)
- [Diversions: an incoming limit for a credit that cannot fail](diversions.md)
- [Assets, system accounts and totals](assets.md)
- [Linked groups across shards](linked-groups.md)
- [Card holds and sweeps](card-holds-and-sweeps.md)
- [Codes, external IDs and longer references](transfer-labels.md)
- [Finding a payment, its refunds and an account's reference](finding-payments.md)
- [Unique references: state machines, and the last two Unicode cases](references-as-state-machines.md)
- [Reads at a height](reads-at-a-height.md)
- [Reads beside the peak](reads-beside-the-peak.md)
- [Single reads are served in batches](batched-reads.md)
- [Evidence that shows one account only](evidence-privacy.md)
- [Genesis and import](genesis-import.md)

## API and SDK

- [Admission at the public API](api-admission.md)
- [The cost of the public API](api-hot-path.md)
- [JSON from tables](json-tables.md)
- [A server that runs small calls on event loops](call-server.md)
- [The path of a small call](call-pipeline.md)
- [Nodes that are short of CPU](overload.md)
- [Callers that resend under overload](resends-under-overload.md)
- [A congestion collapse](congestion-collapse.md)
- [One RPC stack on the API port](one-rpc-stack.md)
- [Single-transfer calls](single-transfer-calls.md)
- [Single payments share wakeups and messages](forward-batches.md)
- [Accepted latency on separate machines](accepted-latency.md)
- [Callers of a slow, silent or stopping node](relaying.md)
- [The SDK: batching, failure detection and connections](sdk.md)
- [The TypeScript SDK, the shared resend rules and the OpenAPI document](typescript-sdk.md)
- [Revoking tokens](token-revocation.md)
- [An absent value is not a zero, and a failed read is not a fact](absent-values.md)
- [The cost of a waiting call](cost-of-a-waiting-call.md)

## Operations

- [Cluster directories, first data and certificates](cluster-directories.md)
- [Kubernetes: first data, Secrets and rollouts](kubernetes.md)
- [Cluster versions and rolling upgrades](cluster-versions.md)
- [The end of cluster version 3](end-of-version-3.md)
- [Revoking certificates](certificate-revocation.md)
- [Enrollment IDs replace revocation by time](enrollment-ids.md)
- [The peer transport](peer-transport.md)
- [Handshakes that never finish](handshake-livelock.md)
- [Timeouts on slow machines](slow-machines.md)
- [Faults of the host that nothing reported](host-faults.md)
- [Detecting a hung disk](hung-disks.md)
- [A copy of a running process](duplicate-identity.md)
- [Input that was silently misread](command-input.md)
- [One reading for every ID, number, time and host name](input-syntax.md)
- [The live page's data](live-page.md)

## Tests and measurements

- [The cluster simulation](simulation.md)
- [The outside check](outside-check.md)
- [The outside check of the wallet rules](outside-check-of-wallet-rules.md)
- [The outside check of groups across shards, card holds and sweeps](outside-check-of-groups-and-holds.md)
- [The outside check of lost blocks and of the repair](outside-check-of-losses.md)
- [The outside check of release 5](outside-check-of-the-release.md)
- [A group across shards behind an unknown payer, and the order of its payers](group-behind-an-unknown-payer.md)
- [A review of the speed work, the shedding and the TypeScript SDK](review-of-speed-work-and-typescript.md)
- [An acceptance test of the manual](manual-acceptance-test.md)
- [Tests on a busy machine](tests-on-a-busy-machine.md)
- [One budget for all test clusters](test-budget.md)
- [Tests that cause what they check](causing-faults.md)
- [Shorter tests: sleeping proofs, and lanes of cores](ci-lanes.md)
- [The remaining loosened tests](loosened-tests.md)
- [The code against its libraries' contracts](library-review.md)
- [The baseline](baseline.md)
- [CPU time of nodes and orderers at 60,000 transfers/s](cpu-at-the-peak.md)
- [The CPU time and memory of a transfer](cost-of-a-transfer.md)
- [The cost of a payment between processes](cost-between-processes.md)
- [The cost of a payment inside a shard](cost-inside-a-shard.md)
- [Where the remaining CPU time goes](remaining-cpu-cost.md)
- [A leader and a standby share their store's accounts](shared-accounts.md)
- [Balance reads below the tip](inbox-window.md)
- [The cost of a cluster with little load](fixed-cost.md)
- [The load generator](load-generator.md)
- [What separate machines showed](measuring-on-separate-machines.md)
- [Measuring failover](measuring-failover.md)
- [Earlier figures](earlier-figures.md)
- [Release 5 against its goals](final-figures.md)
- [Where the time goes at 60,000 transfers a second](where-the-time-goes.md)
- [The national peak on separate machines](national-peak.md)
- [Losses and the seal among the random faults](random-losses.md)
- [What the fixes of cluster version 6 cost at the peak](cost-of-the-correctness-fixes.md)
- [Where the time goes at the brief's size](brief-size.md)
- [The national peak with its backup on](national-peak-with-backup.md)

## Bugs

The [known issues](../docs/known-issues.md) describe what is **open**, and the README each [limit](../README.md#limits) that remains.

### Wallet rules and receipts

- [A resent transfer ran after its payer's later ones](clients-batch-order-after-drop.md)
- [An empty capture paid the whole hold](clients-empty-credits-capture-all.md)
- [The debt of a closed account could not be repaid](closed-account-debt-cannot-be-repaid.md)
- [A day's statement could exceed the daily limit](daily-limit-across-midnight.md)
- [A month's statement could exceed the monthly limit](monthly-limit-across-months.md)
- [Each excess repayment in a batch costs a resend](excess-repayments-need-many-resends.md)
- [A linked capture and repayment overpaid a closed account](linked-capture-overpays-closed-account.md)
- [A lost refusal let an operation run after its payer's later ones](lost-refusal-reorders-batch.md)
- [The lookup of an open hold needs an ordering majority](open-hold-lookup-needs-majority.md)
- [A payment sent after a closure's final receipt could arrive](payment-after-final-closure.md)
- [A rate-limited resend overtook accepted transfers that a failover had dropped](rate-limited-resend-overtakes.md)
- [A read showed a closure that a leader could still miss](read-shows-unconfirmed-closure.md)
- [A stale leader reported an ended ID as accepted](ended-id-reported-pending.md)
- [A replayed payment was told that it had no effect](replay-told-of-no-effect.md)
- [The Go SDK advised the resend of a refused or unsent call](sdk-advises-resend-of-refused-call.md)
- [A rejection showed a closure that a leader had not seen](rejection-shows-unconfirmed-closure.md)
- [A parser's wait used up the time of its batch and of its stream](parser-wait-misses-deadline.md)
- [A relaying node failed each call that offered an upgrade](relay-refuses-upgrade-offer.md)
- [A relayed stream stayed open after the peer had ended it](relayed-stream-never-ends.md)
- [A node with a stale view refused permanently](stale-node-refuses-permanently.md)
- [A debt limit that ignored a final credit](record-debt-limit-ignores-final-credit.md)
- [A rejection that misses a concurrent credit](rejection-misses-concurrent-credit.md)
- [Forced payments overpaid a closed account](repayments-overpay-closed-account.md)
- [A repeated key paid any amount to a closed account](repeated-key-overpays-closed-account.md)
- [The resend of a final transfer can be refused](resend-of-final-transfer-refused.md)
- [A second call runs an operation that the first one refused](second-call-runs-refused-operation.md)
- [Each partly conflicting linked group of a payer needed its own resend](shard-conflicting-groups-need-many-resends.md)
- [A large batch that its own resends starved](shard-large-batch-resend-livelock.md)
- [A linked group that overflowed its block](shard-linked-group-overflows-block.md)
- [The manual's advice for a stream could split a linked group](stream-resend-splits-linked-group.md)
- [Operations after `finish-upgrade` ran under the rules of version 3](version-3-rules-after-finish-upgrade.md)
- [A new daily limit that counted earlier debits](wallet-daily-limit-counts-earlier-debits.md)
- [An expired hold that still reserved money](wallet-expired-hold-blocks-payment.md)
- [A merchant's feed without the rejected captures of its holds](wallet-feed-misses-rejected-capture.md)
- [`verify` printed amount 0 and payee 0 for a capture](wallet-verify-capture-amount-zero.md)
- [An account could be closed while its money was in escrow](closure-with-an-open-escrow.md)
- [An ended group answered `in_escrow`, and an expired member looked like a cancellation](ended-escrow-reported-wrongly.md)
- [A forced credit of block format 4 is diverted](forced-credit-of-format-4.md) **(open)**
- [A healthy cluster rejected half of a batch of linked groups as expired](groups-expire-behind-their-batch.md) **(open)**
- [A late debit counted although no limit applied to it](late-debit-without-a-limit.md)
- [A late hold stays in the new sum after its void](late-hold-stays-in-the-sum.md) **(open)**
- [A limit that was lowered after a final payment diverted that payment](later-request-overtakes-final-credit.md)
- [A change of the UTC offset moved closed days](offset-change-moved-closed-days.md)
- [The ledger's own records lacked their payment's labels](own-records-lack-labels.md) **(open)**
- [A read hid the pending diversion of an account in debt](read-hides-a-pending-diversion.md)
- [On one stream, a later batch overtook its payer's group across shards](stream-batch-overtakes-group.md)
- [A diverted capture made its shard drop blocks](diverted-capture-halts-its-shard.md)
- [A capped wallet's payment overtook the top-up before it in its batch](payment-overtakes-its-top-up.md)
- [The resend of a long batch of dependent groups never gets its outcomes](resend-repeats-finished-rounds.md)

### Imports and unique references

- [Accented references got a batch's other creations refused](accented-reference-fails-batch.md)
- [Unique references that an archive made unreadable](archive-breaks-unique-references.md)
- [`backup` succeeded although no node gave it the imported references](backup-succeeds-without-references.md)
- [Two unique creations of one call raced on a height](creations-race-on-reservation-height.md)
- [An import ignored `AMLFrozen` and `walletstatus`, so a frozen account paid](import-ignores-joined-column-names.md)
- [An import put `U.S.A.` and `USA` on different shards](import-region-punctuation.md)
- [An imported reference that is neither NFC nor NFD got a second account](imported-form-gets-second-account.md)
- [A reservation of version 3 that was ordered after the upgrade moved a reference](late-reservation-moves-a-reference.md)
- [A load moved a unique reference to another account](load-moves-a-unique-reference.md)
- [Without the import's table, any file passed as the account map](load-references-accepts-wrong-map.md)
- [A writer of the history location could rebind imported references](rebound-references.md)
- [`load-references` bound rows of a file that was wrong](load-references-checks-first.md)
- [`load-references` made one reference name two accounts](load-references-with-a-missing-table.md)
- [`load-references` refused an earlier import with two forms of a reference](load-references-with-two-forms.md)
- [A backup lacked the imported references if one node lacked their table](operator-backup-omits-imported-references.md)
- [An import dropped a frozen status and whole accounts](operator-import-drops-silently.md)
- [The lost reference of an old, archived hold](operator-old-hold-loses-reference.md)
- [A plain creation was refused while another shard was down](plain-creation-needs-another-shard.md)
- [A plain creation took a reservation of version 3](plain-creation-takes-old-reservation.md)
- [A creation that was refused had reserved its reference](record-refused-creation-reserves-reference.md)
- [Any failed read of the imported references counted as damage](reference-table-read-error.md)
- [Two Unicode forms of a unique reference named two accounts](unicode-forms-of-a-reference.md)
- [A refused sign-up bound its reference to a treasury account](wallet-refused-signup-binds-reference.md)
- [One stalled shard withheld every receipt of a sign-up batch](wallet-stalled-shard-withholds-signups.md)
- [The import guessed what a file meant](import-guesses.md)
- [A plain creation could take the ID of a unique reference or of the import's marker](plain-creation-takes-a-derived-id.md)

### API, SDK and commands

- [`GetRecentAccounts` went back behind the client's own read](clients-recent-read-goes-back.md)
- [The SDK kept resending to a partitioned node](clients-sdk-stays-on-partitioned-node.md)
- [Commands that hid a result, or reported success without one](clients-small-gaps-from-leads.md)
- [One expiry beyond the year 9999 blocked its whole batch](clients-unencodable-element-blocks-batch.md)
- [An unreachable gRPC port blocked cancellations, freezes and creations](clients-unreachable-grpc-port.md)
- [`verify` vouched for a prover key that it had not checked](clients-verify-replaced-proof.md)
- [A block of limit changes made a feed response that a default gRPC client refuses](feed-response-above-grpc-limit.md)
- [The gRPC port held unread responses, and called a size error temporary](grpc-port-responses-and-size-errors.md)
- [A `ListHolds` token of cluster version 3 is refused after a restore that keeps its height](holds-token-of-version-3.md)
- [Every page token of `ListHolds` was refused after a restore](operator-holds-token-refused-after-restore.md)
- [Text that is not JSON moved money](regression-malformed-json-number-pays.md)
- [A second --to or --amount silently replaced the first](repeated-flags.md)
- [A read that timed out could lack `context.DeadlineExceeded`](sdk-timeout-without-context-error.md)
- [`pollard balance --json` printed generation 0 on a restored cluster](wallet-balance-json-generation-zero.md)
- [The feed's filter tested other accounts than its events name](feed-filter-differs-from-its-events.md)
- [The live page showed wrong or misleading amounts](live-page-misleads.md)
- [`export`, `totals` and `audit` gave different account counts](reports-count-accounts-differently.md)
- [The PostgreSQL sink accepted a revoked server, and refused ordinary URLs](sink-ignores-libpq-options.md)
- [The PostgreSQL sink trusted its destination](sink-trusts-its-destination.md)
- [The TypeScript SDK dropped getters, and read a foreign Date as 1970](typescript-drops-getters.md)
- [A node's planned restart ended the caller's Node.js process](typescript-goaway-ends-the-process.md)
- [One stale metadata response ended the Kafka sink](kafka-stale-metadata.md)
- [The PostgreSQL sink shows an unknown account above 2^63 − 1 as negative (open)](sink-negative-account.md)
- [An unanswered creation advised a resend with the nil ID](nil-id-of-a-creation.md)
- [A statement filter that is not UTF-8 looked like an outage](statement-filter-not-utf8.md)
- [`GetTotals` reported a permanent refusal as a temporary one](too-many-totals.md)
- [The TypeScript SDK resent an aborted admin call with a newer version](typescript-resends-an-aborted-call.md)

### Admission and overload

- [An export and the largest batch never fitted a small node](clients-largest-request-never-fits-small-node.md)
- [A small node could never answer a large lookup](clients-lookup-memory-limit.md)
- [A statement exceeded its token's memory by itself](clients-statement-memory-limit.md)
- [Cold lookups did not finish on a saturated machine, and shard leaders changed](cold-lookups-on-a-saturated-machine.md) **(open)**
- [One host's connections closed every other new one](connection-flood.md)
- [Credits alone kept a shard refusing its own payments](credits-keep-a-shard-refusing.md)
- [Refused reads spent the token's rate](refused-reads-spend-rate.md)
- [Idle connections stopped a node whose descriptor limit had been lowered](regression-lowered-descriptor-limit-stops-node.md)
- [Just-expired transfers that filled the backlog](shard-expired-transfers-fill-backlog.md)
- [A long statement timed out with a rate-limited token](statement-times-out-with-a-rate-limit.md)
- [A step in load must not be refused](step-in-load-is-refused.md)
- [Eight tokens could waste all of a node's cores](waste-of-many-tokens.md)
- [A query string was not charged to its call](query-string-memory.md)
- [Reads were shed while cores were idle](shedding-beside-idle-cores.md)
- [Payments beside a flood of resends](payments-beside-a-flood-of-resends.md)
- [The congestion collapse, reproduced](collapse-reproduced.md)

### Load balancers

- [HAProxy's fallback sent calls to a paused node](clients-haproxy-fallback-keeps-paused-node.md)
- [Behind HAProxy, a burst on one HTTP/2 connection ended every client's open calls](clients-haproxy-http2-burst.md)
- [HAProxy passes connections on instead of calls](load-balancer-tunnels.md)
- [Behind HAProxy, a paid transfer was reported as refused](clients-haproxy-refused-stream.md)
- [Behind HAProxy, one slow reader blocked other tokens' payments](clients-haproxy-slow-reader.md)
- [Behind HAProxy, a truncated response was taken as complete](clients-haproxy-truncated-response.md)
- [Through a proxy, an older node's refusal in a large batch became `STATUS_UNKNOWN`](clients-refusal-of-an-older-node-becomes-unknown.md)
- [Behind nginx, `finish-upgrade` always failed if a node held no replica](finish-upgrade-fails-behind-nginx.md)
- [The load balancers failed calls to nodes that were only slow](load-balancer-timeouts.md)

### Tokens, certificates and admin calls

- [An open stream kept a revoked token's scopes](clients-revoked-grant-on-open-stream.md)
- [A revoked token's waiting call paid later](clients-revoked-open-call-pays.md)
- [Two gaps in the checks of a token](clients-scope-and-reference-gaps.md)
- [A prover key that version 3 had revoked and replaced could be registered again](forgotten-prover-key-is-accepted.md)
- [A late `RevokeToken` or `SetDraining` call undid a later change](late-call-undoes-later-change.md) **(a limit remains)**
- [A late admin call undid a later one that had changed nothing](late-call-undoes-no-op-call.md)
- [A renewal put a removed node back into `client.json`](operator-removed-endpoint-returns.md)
- [`cluster replace` after a renewal excluded the replacement](operator-replace-after-renew-excludes.md)
- [Open connections outlived their certificates](operator-retired-authority-stays-in.md)
- [A paused node accepted an expired token](ordering-paused-node-accepts-expired-token.md)
- [The last running prover could be revoked without `--force`](ordering-revoke-last-running-prover.md)
- [Two orderers kept the revocation of a superseded removal](ordering-superseded-revocation-stays.md)
- [A token could pay after `token revoke` had returned](payment-after-token-revoke.md)
- [A local proxy could publish the profiles](profiles-behind-a-local-proxy.md)
- [`cluster add` and `cluster replace` could undo a revocation](registration-undoes-revocation.md)
- [`token revoke` reported a successful revocation as failed](revocation-reported-as-failed.md)
- [A remote `token revoke` failed while the configuration kept changing](revocation-starves-beside-config-changes.md)
- [A revoked certificate worked at a process that was behind on the chain](revoked-certificate-behind-the-chain.md) **(a limit remains)**
- [`token create` created its token again after that was revoked](token-create-undoes-revocation.md)
- [A token could create a stronger one](token-creates-stronger-token.md)
- [A delayed admin call without a version undid a later change](admin-call-without-a-version.md)
- [The certificate of a deleted config directory could not be revoked](deleted-directory-cannot-be-revoked.md)
- [A token without a payer's scope could cancel or complete another's group](denied-resend-ends-a-group.md)
- [An empty list of payers granted every account](empty-payers-grant-all.md)
- [A token multiplied its rate limit by creating tokens](token-multiplies-its-rate.md)
- [The TypeScript SDK trusted a revoked node](typescript-trusts-a-revoked-node.md)

### Shard leaders and cluster changes

- [A node without a link to a shard's leader completed no payment of that shard](core-node-without-leader-link-stays-ready.md)
- [A shard changed its leader although no replica had a prover](handover-without-any-prover.md)
- [A leader whose bulk links alone were slow kept its shard](leader-with-slow-bulk-links.md)
- [A leader that received no large packets kept its shard](leader-without-large-inbound-packets.md)
- [A leader whose proposals did not reach the orderers kept its shard](leader-without-proposals.md)
- [A node without a link to a shard's leader could not look up pending operations](lookup-without-a-link-to-the-leader.md)
- [`cluster add` reported a removed node as added, and took another cluster's directory](operator-add-reports-false-success.md)
- [Removing two dead replicas never ended if one had led the shard](operator-remove-dead-nodes-stuck.md)
- [Removing a live leader hung if the other replicas were drained](operator-remove-last-undrained-hangs.md)
- [`up` waited for a revoked prover, and undid a replacement](operator-up-after-cluster-change.md)
- [A draining leader that kept resigning for a hung replica](review-core-drain-to-hung-disk.md)
- [A stall handover that dropped blocks on slow links](review-core-slow-links-drop-blocks.md)
- [One blocked write delayed the next election by minutes](review-election-backoff-outlasts-fault.md)
- [A failover made a batch spend its rate limit on final transfers](review-hosts-failover-repeats-accepted-batch.md)
- [A pause kept a cut-off node healthy](review-stale-round-trip-keeps-node-ready.md)
- [A leader with a full disk that kept its shard](shard-full-leader-keeps-shard.md)
- [An idle shard that did not return after its last block had expired](shard-idle-shard-stuck-after-expiry.md)
- [A shard leader that stayed without a majority](shard-leader-without-majority-stays.md)
- [A shard that loses its majority in phase 2 of a move was not repaired](shard-stuck-after-a-swap.md)
- [A shard waited for a copy that it did not need](shard-waits-for-a-slow-copy.md)
- [A stall during a planned change can drop accepted transfers](stall-during-a-planned-change.md)
- [A node that is short of CPU time keeps its shards](starved-node.md)
- [Replacing running nodes under their own names revoked the last copy](replacement-revokes-the-last-copy.md)
- [Reads kept returning to a silent replica](reads-of-a-silent-replica.md)
- [An emptied replica replays beside its copy before it has heard its peers](replay-before-the-first-heartbeat.md)

### Disks and stores

- [A file system's checksum error that ended the node at every start](core-filesystem-checksum-error-crash-loop.md)
- [A different damaged block on each replica stopped the shard](damage-on-every-replica.md)
- [From September 2039, a new ID can need the location](fingerprints-wrap-in-2039.md) **(open)**
- [A hung disk under a mapped table stops the whole node](hung-mapped-read.md) **(open)**
- [Limits of disks, logs and calibration](limits-of-hosts.md)
- [A node that was moved out of a shard and back deleted a final block](operator-returned-replica-deletes-final-block.md)
- [The automatic repair deleted the only copies of final blocks](repair-deletes-acknowledged-bodies.md)
- [The archived height did not say what the nodes lack](archived-height-misses-snapshot-parts.md)
- [An unmounted location received a chunk on the local disk](unmounted-location-gets-a-chunk.md)
- [`archive` set no location if no block was old enough](archive-sets-no-location.md)
- [`backup` succeeded although the only generation manifest was missing](backup-passes-a-missing-manifest.md)
- [After lost history, `archive` freed nothing](expiry-stops-at-lost-history.md)
- [After lost history, a shard with empty disks was never rebuilt](rebuild-stops-at-lost-history.md)
- [`backup --repair --verify` failed on a snapshot that was being written](repair-misses-a-snapshot-in-progress.md)
- [A payment that was final above lost history had no outcome](final-id-above-lost-history.md)
- [`set-history` moved to a copy that lacked expired chunks](move-to-an-incomplete-copy.md)
- [`backup --repair` stopped at a chunk with a bad sector](repair-stops-at-a-bad-sector.md)
- [A complete backup could not replace a lost location](backup-cannot-replace-a-location.md)
- [IDs that are not UUIDv7 stay on the local disks for ever](random-ids-stay-on-disk.md) **(open)**
- [A replica's rebuild needed space for all expired history](rebuild-keeps-expired-history.md)
- [A lack of file descriptors or memory in a read stopped the node](resource-errors-in-reads.md)
- [A reopened store that ended its node](review-core-reopen-stops-nodes.md)
- [A lack of memory marked intact stores as damaged](review-hosts-memory-error-marks-stores-damaged.md)
- [A missing file that stopped the node](shard-missing-file-stops-node.md)
- [A passing read error that stopped a shard](shard-transient-read-error-stops-shard.md)
- [An error in one store's listing or write ended the whole node](store-error-ends-the-node.md)
- [A truncated owner.json kept a process from starting](truncated-owner-record.md)

### Ordering

- [An upgrade executed a command that the earlier release had refused](operator-upgrade-replays-refused-command.md)
- [Copied chain records were never synced](ordering-backfill-not-durable.md)
- [One query could make all orderers discard their data](ordering-chain-damage-empties-orderers.md)
- [A copy of a paused orderer forked the chain](ordering-copy-of-a-paused-orderer.md) **(a limit remains)**
- [Three orderers that have diverged alike outvote the other two](ordering-diverged-majority.md) **(a limit remains)**
- [The fifth damage of an orderer's chain without a repair made it exit at every start](ordering-fifth-chain-damage.md)
- [A node followed a fork after the orderers had restarted](ordering-fork-after-restart.md)
- [A fork below the compacted log went unnoticed](ordering-fork-below-compacted-log.md)
- [A fork that lost only configuration changes brought a revoked token back](ordering-fork-of-config-changes.md)
- [A fork went on while the node that proved it had no link to the leader](ordering-fork-without-leader-link.md)
- [Forks that a reachable process could have prevented](ordering-forks-beyond-two-disks.md) **(a limit remains)**
- [A healthy leader stepped down after delayed heartbeats](ordering-healthy-leader-steps-down.md)
- [The last configuration change could replay differently, unnoticed](ordering-last-config-change-replay.md)
- [A leader that exchanged only heartbeats was never replaced](ordering-leader-without-replication.md)
- [An orderer that had lost the end of its log refused to start](ordering-lost-log-tail-refuses-start.md)
- [A stopping leader did not hand over to orderers that had stalled](ordering-no-handover-after-stalls.md)
- [A chain query timed out before it had asked every orderer](ordering-query-timeout-shrinks.md)
- [A long outage of reads ended a running orderer](ordering-read-outage-ends-orderer.md)
- [A refused replacement stopped a bare majority](ordering-refused-replacement-stops-a-bare-majority.md)
- [A recovery lost a block that only a removed node had exposed](ordering-removed-node-exposes-lost-block.md)
- [A removed node halted the orderers for an entry that it never exposed](ordering-removed-node-halts-the-chain.md)
- [After a restart, an orderer that lost large packets stopped the chain](ordering-restart-pins-stalled-leader.md) **(open)**
- [A running node that found a fork exited, and the orderers continued](ordering-running-node-exits-on-a-fork.md)
- [A resumed node followed a fork of a later term](ordering-running-node-follows-a-later-term.md)
- [Small runs kept a leader that received no large ones](ordering-small-runs-keep-leader.md)
- [A snapshot replaced the last source of a chain record](ordering-snapshot-discards-last-entry.md)
- [A dead peer's last reply blocked an orderer's recovery](ordering-stale-recovery-reply.md)
- [Healthy shard leaders resigned while the orderers committed nothing](ordering-stall-moves-leaders.md)
- [The leader of a bare majority stayed although it lost large packets](ordering-stalled-leader-of-bare-majority.md)
- [Orderers that started during a read outage stayed empty](ordering-start-during-read-errors.md)
- [A recovery lost what only a new node had exposed](ordering-unreachable-new-node.md)
- [An orderer with an unreadable table exited at every start](ordering-unreadable-table-crash-loop.md)
- [A distant node downloaded one chain snapshot after another](repeated-snapshot-downloads.md)

### Ledger time

- [A delayed report started ledger time too early or too late](core-paused-orderer-rewinds-time.md)
- [Expired things paid for 15 minutes after a long stop](expired-things-pay-after-a-long-stop.md)
- [A paused node set ledger time back](ordering-paused-node-rewinds-time.md)
- [A restart behind slow node links let expired transfers pay](ordering-slow-node-report-rewinds-time.md)
- [What expired during an unnoticed freeze stayed valid](ordering-unnoticed-freeze.md)
- [A node used the old ledger time after a suspend](suspended-node-uses-old-time.md)

### Provers

- [A faulty prover halted a shard until its nodes restarted](faulty-prover-halts-a-shard.md)
- [A prover that received no jobs kept attracting them](ordering-one-prover-delays-all-shards.md)
- [`status` did not name a prover that received no jobs](status-misses-a-prover-without-jobs.md)
- [The backlog passed its bound](backlog-bound.md)

### Upload, expiry and repair of the history location

- [After an archive without a history location, an archived ID's outcome is unknown](archived-id-has-no-outcome.md)
- [A cold batch cost the square of its size](backup-cold-batch-timeout.md)
- [A cold statement timed out](backup-cold-statement-timeout.md)
- [A damaged newest manifest stopped the upload](backup-damaged-manifest-stuck.md)
- [Damaged manifests that alone listed an expired height stopped the upload and cold reads](backup-damaged-manifests-over-expired-heights.md)
- [Expiry deleted intact local history although the location's copy was damaged](backup-expiry-misses-damaged-objects.md)
- [An idle cluster expired history into an emptied location](backup-expiry-with-emptied-location.md)
- [Cold reads could fall back to another history's manifest](backup-fallback-manifest-unchecked.md)
- [A rolled-back or copied location could not be continued](backup-location-rollback-stuck.md)
- [The documented move of a location was refused](backup-move-refused.md)
- [Snapshots and expiry stopped in a backup with a later configuration version](backup-newer-settings-stop-snapshots.md)
- [No command rewrote a damaged state or index table in the location](backup-no-repair-of-index-tables.md)
- [A repair did not write a history location's damaged page again](backup-no-repair-of-pages.md)
- [`backup --repair` could not write an object in `snapshots/`](backup-no-repair-of-snapshot-objects.md)
- [A repair failed if a page was lost together with an object below it](backup-page-lost-with-its-chunk.md)
- [Removed manifests cut a cluster off from its expired history](backup-removed-manifests.md)
- [A repair adopted an unlisted chunk from before a restore, and failed on every run](backup-repair-adopts-a-replaced-chunk.md)
- [`backup --repair` stopped at the first damaged chunk of expired history](backup-repair-stops-at-an-expired-chunk.md)
- [`backup` timed out with a rate-limited token](backup-times-out-with-a-rate-limit.md)
- [Two damaged manifests stopped the upload, and could hide a takeover](backup-two-damaged-manifests.md)
- [Cold reads trusted any manifest with the verified number](backup-verified-number-of-another-history.md)
- [The loss of the verified manifest failed cold reads silently](backup-verify-misses-lost-manifest.md)
- [Reads and writes of a directory location ignored their timeout](hung-location-mount.md)
- [A backup through a symbolic link marked the history location as a copy](operator-backup-through-a-symlink.md)
- [A chunk with another chunk's bytes gave wrong cold answers](operator-cold-chunk-of-another-height.md)
- [A new or restored cluster accepted a store that ignores If-None-Match](operator-conditional-writes-unchecked.md)
- [One damaged chain state stopped the upload](operator-damaged-chain-state-stops-upload.md)
- [A former uploader kept reporting a failed expiry check](operator-expiry-error-outlasts-fault.md)
- [An idle cluster left its damaged newest manifest in place](operator-idle-damaged-manifest-unnoticed.md)
- [After a move to a repaired copy, cold history was unreadable](operator-move-to-repaired-copy.md)
- [A move to a copy with a pending snapshot stopped all read-backs](operator-move-with-pending-snapshot-after-archive.md)
- [An isolated uploader kept the others from uploading](operator-partitioned-uploader-blocks-upload.md)
- [Cold reads used the manifest of a lost location](operator-recreated-location-stale-reader.md)
- [`backup --repair` could not rewrite a chunk once a leader zone was set](operator-repair-fails-with-leader-zone.md)
- [A damaged verified manifest and a damaged new chunk stopped the upload](operator-rewind-needs-the-verified-manifest.md)
- [Root without CAP_CHOWN could not start a location](operator-root-without-chown-cannot-write.md)
- [A gap in one orderer's chain gave wrong history](ordering-damaged-manifest-wrong-history.md)
- [A rebuild read only expired blocks from the history location](rebuild-ignores-the-location.md)
- [A rebuild and the upload waited for each other](rebuild-waits-for-a-damaged-manifest.md)
- [A rewind undid a `backup --repair` that was not verified yet](rewind-undoes-a-repair.md)
- [`set-history --local-retention` could undo a move of the location](set-history-reverts-location.md)
- [The upload stops without an expired chunk and every later chain state](upload-without-any-chain-state.md)

### Restore and fencing

- [A damaged takeover of a rolled-back location did not fence](backup-damaged-takeover-after-rollback.md)
- [A diverged cluster reported its blocks as uploaded](backup-diverged-cluster-reports-uploaded.md)
- [Kept heights were reported as lost](backup-kept-height-reported-lost.md)
- [A late reclaim let nodes admit operations before they had read the location again](backup-late-reclaim.md)
- [A live cluster missed the probe](backup-live-cluster-misses-probe.md)
- [A probe that lost its race left a marker on an ordinary manifest](backup-probe-marker-of-a-lost-race.md)
- [A reclaim's manifest kept the abandoned cluster's settings](backup-reclaim-keeps-foreign-settings.md)
- [A reclaim was refused although no payment had diverged](backup-reclaim-refused.md)
- [A reclaim through a node of the previous release ended the fencing for any location](backup-reclaim-through-the-previous-release.md)
- [A refused reclaim could change the location's owner](backup-refused-reclaim-changes-owner.md)
- [A removed node that still ran blocked every restore](backup-removed-node-blocks-restore.md)
- [A restore as root ran beside the live cluster](backup-restore-as-root-no-fence.md)
- [One failed write gave a restored cluster no location](backup-restore-drops-location.md)
- [The takeover of a rolled-back location did not fence the old cluster](backup-rollback-hides-takeover.md)
- [A stale listing could fence a cluster again after a reclaim](backup-stale-listing.md)
- [A takeover that reused the known manifest's number did not fence](backup-takeover-with-the-known-number.md)
- [A cluster that reaches neither its location nor the restoring host is not fenced](backup-unreachable-cluster-is-not-fenced.md)
- [A resumed export could join two histories](clients-export-mixes-generations.md)
- [A late `CreateToken` call made a revoked token valid again](late-creation-restores-token.md)
- [Limits of recovery](limits-of-recovery.md) **(a limit remains)**
- [With a damaged takeover, the old cluster paid after a start or a pause](operator-damaged-takeover-pays-after-a-start.md)
- [A fenced cluster executed a waiting call and answered `STATUS_FINAL`](operator-fenced-cluster-finishes-open-call.md)
- [An interrupted restore fenced the old cluster and left no new one](operator-interrupted-restore-fences.md)
- [A kept height was reported as lost after a backup to a new location](operator-kept-height-lost-via-new-location.md)
- [A node that was paused during a move of the location paid after a takeover](operator-node-paused-during-a-move-pays.md)
- [A cluster fenced itself again after a reclaim](operator-reclaim-is-fenced-again.md)
- [A reclaim with another location ended the fencing](operator-reclaim-other-location-unfences.md)
- [Snapshots stalled after `--reclaim`](operator-reclaim-stalls-snapshots.md)
- [A reclaim reported a refusal although it had taken the location](operator-refused-reclaim-takes-the-location.md)
- [A cluster that was taken over paid after each start or resumption](operator-taken-over-cluster-pays-after-a-start.md)
- [A restore that lost its last response had fenced the old cluster, and failed](restore-loses-its-last-response.md)
- [A restore fails if its location is full](restore-needs-space-in-its-location.md)
- [A restore took its own probe for a live cluster](restore-refused-probe-marker.md)
- [After the restore of an old backup, `cluster add` accepted a removed node's certificate](revocation-bound-lags-after-restore.md)
- [Two locations of one ledger can issue the same generation](separate-locations-issue-one-generation.md)
- [A restore took missing evidence for no objection](restore-evidence.md)
- [A sealed ledger could be restored twice without a false assertion](restore-sealed-ledger-twice.md)
- [A restore dropped blocks below its snapshot that the disks still had](restore-blocks-below-snapshot.md)
- [A restore lost intact chunks that no intact manifest lists](restore-unlisted-chunks.md)
- [A lost chunk at the snapshot's height blocked every restore](restore-lost-snapshot-record.md)
- [After lost history, a restore could not end below the location's height](restore-above-lost-history.md)
- [A lost chunk and its table of IDs blocked every restore](restore-lost-id-table.md)
- [After a restore above a lost parent span, a shard refused every new ID](lost-parent-span-refuses-new-ids.md)
- [A shard without its cold IDs refused every new ID after another loss](second-loss-refuses-new-ids.md)
- [A restore from a backup missed a location that no block names](restore-misses-unnamed-location.md)
- [One unreadable file or directory ended a restore](restore-unreadable-source.md)
- [A read-only copy ordered blocks, and closed periods that it could not know](read-only-copy-diverges.md)
- [The local restore of a TLS cluster served plain HTTP](restore-drops-tls.md)
- [After a refused restore, `up` created a new ledger](up-after-refused-restore.md)
- [A denied group blocked its payers on the stream for good](denied-group-blocks-its-stream.md)
- [An invalid linked group left its remote payer's money in escrow](invalid-group-strands-an-escrow.md)

### Lost blocks

- [A lost payout was repaid by its refund and by its escrow](lost-payout-is-refunded-twice.md)
- [A restore from an earlier backup brought discarded blocks back](restore-brings-discarded-blocks-back.md)
- [A lost account's kept debit paid again from its new account](lost-accounts-debit-pays-twice.md)
- [A suspended shard consumed credits before its limits were repeated](suspended-shard-consumes-credits.md)
- [A hold's second recovered capture counted against the debit limit again](recovered-captures-count-twice.md)
- [Resends after lost blocks were rejected, although their payments had run](partly-paid-group-reports-failure.md)
- [The feed had one event for each kept credit of a split](feed-repeats-recovered-split.md)
- [The Go SDK kept a lost height, and could not stop at lost blocks](go-sdk-ignores-losses.md)
- [A lost account's partly kept split answered `conflict`](lost-accounts-split-underpays.md)
- [A lost account's kept remote member was rejected](lost-accounts-member-pays-twice.md)
- [A lost account's captured hold opened again](lost-accounts-hold-reopens.md)
- [An inferred payout gives a refunder the other payees' credits](refunder-takes-other-credits.md)
- [The feed had one event for each refund of a lost payout](feed-repeats-inferred-payout.md)

### Status and diagnostics

- [The live page showed failed reads as facts](livepage-failed-read-shown-as-fact.md)
- [Diagnostics that named the wrong cause](misleading-diagnostics.md)
- [`status` had no problem with invalid certificate files, or without any prover](operator-status-hides-problems.md)
- [A panic did not end a process whose standard error is full](panic-with-a-full-standard-error.md)
- [`status` showed no problem for a stalled shard whose leader only a relay reaches](status-hides-a-stalled-relayed-shard.md)
- [`status` reported a shard as stuck that paid through a relay](status-reports-a-relayed-shard-stuck.md)
- [A command that timed out said "context canceled"](timeout-says-context-canceled.md)

### Tests

- [One commit silently reverted three others](commit-reverted-three-fixes.md)
- [A test of the load generator could lose its own fault](load-generator-test-loses-its-fault.md)
- [Tests of resends and repayments depended on timing](order-and-debt-tests-depend-on-timing.md)
- [The comparison with earlier releases failed while the disk was filling](release-comparison-disk-forecast.md)
- [Fault checks that had been loosened](restored-fault-checks.md)
- [Eight tests of the SDK could count an abandoned attempt](sdk-tests-count-abandoned-attempts.md)
- [Tests that relied on one moment of a real cluster](tests-that-read-one-status.md)
- [The history checker missed overtaking requests and early escrows](checker-misses-order-and-escrows.md)
- [A lookup on a sealed cluster stayed unknown, and the checker excused too much](sealed-lookup-stays-unknown.md)
- [A cold read timed out on the host's clock inside the simulation](cold-read-uses-the-hosts-clock.md)
- [A test deadlocked its own TCP connection](test-shrinks-its-tcp-window.md)
- [`pollard bench` falls behind when it resends, and gives no cause for a failed read](generator-falls-behind.md)
- [An empty read of a copied log counts as damage](empty-read-counts-as-damage.md)
- [The checker closes its record before a late escrow ends](checker-closes-before-a-late-escrow.md)
