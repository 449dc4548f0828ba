# The outside check

The problem: the authors' tests share the authors' assumptions. `test/history` and `test/faults` were therefore written
apart from the ledger, from its specification, `docs/` and the `.proto` files alone. `internal/` was opened only
afterwards, to plant bugs.

## What is promised, and the check for each

A name in lower case is a rule of `test/history`, which applies to every record. A capitalized name is a scenario of
`test/faults`. Every scenario ends by healing the cluster, requiring progress on each shard, checking the record and
running `pollard audit`.

| Promise | Check |
| --- | --- |
| P1: a final or rejected receipt is permanent | finality: the healed chain has it with that status, reason, height, epoch and number |
| P2: one state and one block sequence per height | balance, chain: reads at heights and block lists through every node |
| P3: money is conserved; a credit happens once, never before its debit | balance (`incoming` must be a suffix of the final credits, and must drain), supply, execution |
| P4: an accepted transfer is ordered or reported dropped | acceptance: every key is looked up with its epoch at the end |
| P4: later reads, lookups and statements include a final transfer | real-time, linearizability |
| P5: no finality without a majority or a proof | KillOrderingMajority, IsolateEachOrderer, PauseProvers: no new operation is ordered |
| P6: a slow prover delays no other shard; the backlog is bounded | SlowProver, SlowPinnedProver, PauseProvers, PausePinnedProvers |
| P7: a crashed shard delivers each credit once | balance and supply in the Kill and disk scenarios |
| P8: an ordering failover repeats, drops and reorders no header | chain, finality, balance in each scenario that hits the ordering leader |
| A pending receipt keeps its result within its epoch; a dropped one is never ordered | acceptance |
| A refusal has no effect; a temporary one has a hint; a conflict has a cause | refusal |
| `NOT_FOUND` and `DROPPED` are never stale | real-time, acceptance |
| An ID runs once; other fields are a conflict | identity, with resends of recent and old IDs, random and time-ordered |
| No overdraft; money that a read has shown is spendable | execution |
| One payer's transfers in a batch run in order | batch-order |
| Receipts are in request order; a stream gives exactly one last receipt | protocol |
| Splits are atomic; a hold has one ending and expires; refunds never exceed the payment; expiry, cancel and freeze | execution, balance |
| Account creation is idempotent and reveals the ID only when final | account-creation |
| Statements are complete, pinned, and resumable on any node | statement |
| The feed resumes on any node with no gap or repeat | feed |
| The chain survives two orderers, and a shard one replica | KillTwoOrderersAndNode |
| Three intact orderers resume, also if one has just restarted | KillOrderingMajority |
| A dead, paused or cut-off leader is replaced | KillEachRole, PauseLeaders, IsolateLeaders, BlockLeadersOneWay, the partial partitions |
| A stall of all provers replaces no leader, and the status names it | PauseProvers |
| A lost shard holds up neither other shards nor its final credits | KillAllReplicasOfShard |
| An old, empty or damaged disk repairs itself and never answers wrongly | the nine disk scenarios, KillDuringRecovery |
| A process that cannot write names the cause, exits and loses nothing | FullDisks |

Not checked here: wrong clocks and the loss of unsynced writes (SIGKILL keeps the page cache), which `test/simulation` has;
tokens, input limits, backup and cluster changes, which `test/e2e` and `test/operations` have; and every latency target.

## Design of the checker

- **The feed is a claim, not the truth.** After healing, the checker reads the feed and the blocks, requires a recorded
  request for every event, replays the events on its own model, and compares every recorded response with the result.
  Heights give the order, so the check needs no search.
- **Porcupine gets two pairs of accounts.** During a stall hundreds of operations on connected accounts are concurrent, and
  its search is exponential in that number, so it was not tried on the whole record. Each pair has three writers and two
  readers. That check uses no height and no feed, so it still holds if both are wrong consistently.
- **A rejection is not linearizable against concurrent credits from another shard.** With a balance of 50, a debit of 50
  and then a rejection of 30 execute; a credit of 100 is ordered before their block; readers see 150 and then 100, never less
  than 30. The ledger promises only that a rejection counts what was ordered before its request, and that is what is checked.
- **The proxies terminate TLS.** A process has one advertised address, so a plain proxy cannot tell who dialed, which
  one-way and partial partitions need. Network namespaces would need root.
- **A full disk is `RLIMIT_FSIZE`** on the running process, which needs no privilege. The error is `EFBIG`, not `ENOSPC`.

## Wrong guesses in the checker

- It reported 418 wrong `incoming` values in its first run: the funding credit was still unconsumed at the opening height.
  The workload now waits for that.
- It reported streams that ended without last receipts after each node restart: `Send` returns `io.EOF` when the server has
  already failed the stream, and the recorder took that for a regular end.
