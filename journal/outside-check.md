# The outside check

The problem: the authors' tests share the authors' assumptions. `test/history` and `test/faults` were therefore written
apart from the ledger, from its specification, `docs/` and the `.proto` files alone. `internal/` was opened only
afterwards, to plant bugs; the last section lists what that added.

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
| A late header of a deposed leader is never ordered | DelayDeposedLeader |
| A node that lags behind the chain gives no stale read or rejection | DelayChainToNode |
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
- It resent pending freezes as transfers without a payee, and reported the correct `invalid` refusals.

## Outcome

No run found a violation in the ledger, so every promise in the table held. The ledger was at 7f7773c. All runs were on one
32-core machine whose load average from other work was about 80, so none says anything about latency.

| Run | Size | Result |
| --- | --- | --- |
| All 32 scenarios, once | 4 shards; 37,535 ordered operations, 120,343 responses with 458,995 receipts (12,716 dropped, 3,083 unknown), 89 epoch changes | pass |
| RandomFaults, seeds 2 to 5 | 8 rounds of 5 faults each | pass |
| PauseProvers with `-prover-stall 2m` | All provers paused for 4 minutes | pass; backlog and epoch constant over the last 2; progress 1.3 s after their return |
| `historycheck` beside `pollard bench` | 40 million accounts, 64 shards, 60,000/s offered for 28 s; an orderer and a node killed | 0 violations in 1,297 operations; `wrong_count` 0 |

The suite's own load is light, about 1,200 ordered operations per scenario. Its stores stay too small for state snapshots and
index merges, so damage to those files is not exercised here. The slowest progress was with a pinned prover that ran a tenth
of the time: 15 s and, in an earlier run, 32 s until each shard had ordered a new operation.

## What the planted bugs taught

| Bug | Violations of the expected rule, in one run |
| --- | --- |
| No fencing | 15 |
| Final receipt before commit | 94 |
| Repeated credit | 5 wrong supply sums |
| Stale read | 1 of the 2 pairs is not linearizable |
| ID forgotten at a failover | 43 |
| Rejection without catching up | 51 |
| Refusal after a forward | 20 |
| Unreported drop | 280 |
| Body acknowledged without a write | none: every shard stops, and the status names the missing body |
| No recovery floor | none: the nodes stop at two chain hashes for one height |

- **The first suite could not see missing fencing.** It takes a header that arrives after the next epoch's claim and before that
  epoch's first block, which DelayDeposedLeader now arranges. Even then the shard only stopped, because replicas had discarded
  the body; the bug needs a second edit to produce a wrong answer. Such a cluster never heals, so the checker now also compares
  the receipts of an incomplete record with each other, and the workload looks up and resends pending and dropped IDs.
- A rejection without catching up gave only 2, 6 and 10 violations under random delays. DelayChainToNode gives 19 to 51.
- A forgotten ID gave 2 violations with one failover, and 43 and 55 with PauseLeaders.
- A skipped `fsync` alone was not planted: no signal discards the page cache.

## Repeated after the last protocol change

At commit 4096e71 the whole suite passes, planted bugs included, in 114 s on 32 cores.

The same commit ran on separate machines at 60,000 transfers/s, with the checker beside the load for 120 s. The faults were a power
loss that discards unsynced writes on one node, the same on all 29 machines, a zone with two orderers and two nodes cut off for 10 s,
and a node destroyed and replaced with an empty disk. That schedule was chosen by an author of the system, not of the checker. The
record had 93,786 receipts, 298 of them drops, over 30,000 blocks and 173 epoch changes, with no violation. The audit of all 24 million
operations passed afterwards.

## The second check, at full load

The speed work changed reads, failover, the orderers' checkpoints, snapshots, admission and the gRPC server. A second checker, which
had written neither the ledger nor the first checker, read the specification and `docs/` before this entry. It found the promises
of the first table, and these, which had no outside check:

| Promise | Check |
| --- | --- |
| gRPC and JSON give the same answers | Each call goes through grpc-go, Connect's gRPC or JSON at random. Before, no recorded call reached the grpc-go server or the JSON codec |
| P1: a final operation is proven, and its evidence verifies offline | evidence. It uses the code of `pollard verify`, the only ledger code in the checker |
| A balance's evidence counts every transfer that was final before the request | evidence |
| P6: unordered blocks stay within the documented cap under every fault | backlog, on sampled statuses |
| P2, P3: a status has the chain's hash, and its shards and credits in transit hold the supply | chain, supply |
| A final answer of `FindHeight` is permanent | chain |
| A power loss loses nothing, also during a checkpoint, a snapshot, an index write or a repair | runs A, B, D |
| Two wrong clocks of orderers, or wrong clocks of nodes, change no answer | runs B, D |
| A slow disk or a real `ENOSPC` costs only time, and the log names the cause | runs B, D |
| Damaged snapshots, index runs and checkpoints are replaced, and the log names the file | runs B, D |
| A final transfer survives an old disk while its other holders are unreachable | runs C, D |
| The SDK resends across faults on each protocol | `pollard bench` on the stream (A, D), gRPC (B) and JSON (C) |

Not checked here: tokens, limits, backup, cluster changes, what evidence reveals, five replicas, three wrong clocks, proofs above
0.2 s, single-transfer calls at full load, and latency.

### Can the checker fail?

The ten planted bugs are still detected. None of them targets the rules chain, statement, feed, protocol or account-creation, so
`TestCheckerDetectsWrongResponses` now falsifies a correct record in 15 ways and requires the matching rule. The rule batch-order
still has no such test. A read that accepts the leader's term without a majority was planted once: of seven scenarios only
IsolateLeaders detected it, with 2 violations, which is too few for a permanent test.

### Runs

Each run offered 60,000 transfers/s on 40 million accounts and 64 shards, with `historycheck` beside `pollard bench`. A to D had
5 orderers of 2 cores, 6 nodes of 4 in three zones, and 4 provers of 8, each on its own machine. A, B and C continued one chain.
To lose power during a write, an inotify watcher stopped the process at its first write to the file, and the power was cut afterwards.

| Run | Commit, length | Faults | Recorded receipts | Epoch changes |
| --- | --- | --- | --- | --- |
| A | cf5a692 with a98917d, 190 s | Power loss on all orderers during a checkpoint, on all nodes during index writes, and on both; crash loops of the leader, a node and all orderers; three one-way partitions; two zones cut off in turn | 120,959 | 476 |
| B | 0e57c78, 215 s | Clocks a day ahead and 5 minutes behind; old disks on two orderers while the other three restart, and on a node; power loss during a snapshot; 20 IOPS; all disks full; empty disks with a power loss soon after; damaged files; provers paused | 157,203 | 328 |
| C | e620d23, 190 s | An old disk on the only reachable holder of 17 s of commits; power loss in a bare majority; nodes cut off from the client or the provers; a silent power loss; lost, repeated and reordered packets; rolling SIGTERM | 133,280 | 161 |
| D | 0e47d16, 185 s | A selection of A to C on a new cluster, with power loss during five checkpoints and three snapshots | 125,805 | 446 |
| One machine, twice | 0e57c78 and 0e47d16, 90 s | Successive leaders killed and paused, a crash loop, old and empty disks, paused provers, all processes killed | 60,682 and 65,962 | 281 and 213 |

No run had a violation or a wrong answer in the benchmark, and every chain passed the audit: 56 million operations in all. In C the three
reachable orderers waited and the status named their floor, until an orderer with the entries returned. No pause of finality exceeded
9.8 s, which was that one.

### Findings

1. **A power loss soon after the first start destroyed the chain.** The first attempt at A, at af7a32e, cut the orderers' power 40 s
   after their data had been copied to the hosts with `cp`. The processes had synced their own writes, but not the copied files on
   which those depend. `owner.json`, `IDENTITY` and both Pebble manifests came back empty on all five, after final receipts, and no
   orderer started again. A process now calls `syncfs` when it opens its directory (a98917d). An fsync of each file would make the start
   grow with the history. The cost is that a start also waits for other programs' dirty pages on that file system: 1 s once, on a busy machine.
2. **An orderer that started on a full disk panicked** in 1 of 10 starts, instead of naming the cause: Pebble's error reached the loop
   before the first member existed. After 0e47d16, 28 of 28 such starts named it.
3. **The error for a damaged checkpoint named no file.** 0e47d16 adds the path.

Left as it is: a process with a truncated `owner.json` cannot tell whose data it has, so it refuses to start until an operator empties
the directory.

## The check of adoption, history and the wallet's rules

The checker had written none of the code. All runs were on one machine, which other work kept at two to five times its cores, so no timing
counts. The schedules are unseeded and take minutes each, so they are only in the history: see the commit "Add the schedules of the
overlapping-fault check". Each finding has a fast, deterministic test instead.

### Promises and schedules

Faults overlap: the next one starts before the cluster has recovered. "With expiry" is a directory as the location, and a retention of 1 s.

| Promise | Schedule | Checked by |
| --- | --- | --- |
| P1 to P8 through adoption | For 30 s of 3 s proofs, about one fault a second: SIGKILL, an interrupted SIGTERM, a pause, a full or one-way partition. Also on 6 nodes with expiry | history checker, audit |
| A handover is safe | SIGTERM to a leader, and within 100 ms another node or the ordering leader is killed or paused | the same |
| A slow machine costs only time | fsync delays from 50 ms to a stall on a node and two orderers, a slow link, and a further fault. Also with expiry | the same |
| A minority that is behind the expiry catches up | Old and empty disks, killed again during the copy. Two minorities of nodes, or of orderers, that replace each other | the same, and a read-only restore |
| An outage of the location stops no payment; a location can move | Three outages, each with an erased node; then a copy, `set-history`, loss of the old location, and a restore | history checker, wallet client |
| A restore keeps all up to its height, reissues no account ID, ends old tokens and fences the original | Three restores in a row, each after 6 s without the location and two interrupted attempts. One original is only paused, and resumes | wallet client, audit |
| Cluster changes can be interrupted and repeated | `add`, `drain`, `rebalance`, `undrain`, `replace` of an orderer and a node, `remove` of a dead node and `set-proof-time`, each killed and repeated beside faults, with expiry | history checker, wallet client |
| An upgrade survives crashes | 20 crashes into either release, then `finish-upgrade` with 3 s proofs in flight and six more crashes, with expiry | history checker, audit, restore |
| Scopes, payers and revocation | 16 forbidden requests for each new token, then its revocation, beside faults | raw JSON calls |
| Linked groups, limits, refunds, closures, unique references; an ID runs once | Races through different nodes whose number of successes is known exactly; refunds of expired payments; random, past and future-dated IDs, resent after expiry, erased disks and restores | wallet client |
| The same at volume | `pollard bench` at 15,000 transfers/s for 60 s, with faults, erased nodes, expiry and a restore | its balance check, audit |

The last run of all 15 schedules was at 3c86b5c, after the last fix. It has 14 records of the history checker, with 588,277 receipts,
203 epoch changes and 451 dropped acceptances; 321 rounds of the wallet client; 61 accounts lost in restores, none of whose IDs was
issued again; and 881,542 final transfers of the benchmark. It had no violation and no stall, and 160 simulation seeds passed.
No run before it had a wrong answer either. In the first run 7 payments were final although sent after their token's revocation, at most 23 ms
after, which api.md allows.

Not covered: separate machines, power loss, wrong clocks, S3, the peak load, 64 shards, and releases before format 3.

### Findings

1. **A shard stopped with two of its three replicas running.** A node came back behind the expiry while another was down. It may copy
   a peer's store only once the bodies that it has saved are ordered, and meanwhile it refused all bodies. It had saved a later block
   but not the one before, so none could be ordered. It now accepts bodies up to the newest that it has (f640896).
   That was half of the fault: in the next run it had saved the first blocks of a run but not the last, and a run was proposed only whole.
   After 1 s the leader now proposes the durable prefix (3c86b5c). Accepting every body while the third replica is down was rejected,
   since the copy would never start. The schedule stalled in 2 of 2 runs before the second fix, and in 0 of 3 after it.
2. **`backup --verify` passed on a copy without any one state, index table or snapshot.** It is the documented check before a location
   moves, after which those objects have no other copy. With each of a location's 28 objects other than manifests deleted in turn, it failed
   for 5; it now fails for all 28 (a795c75).
3. **`cluster remove` of a dead node failed with a conflict.** The dead node makes each poll take a second or more, inside the
   compare-and-swap, and with a short retention the upload changes the configuration as often. The command failed after 37 s and its repeat took 19 s.
   An attempt now reuses the evidence of the one before while the nodes and placements are the same; the removal took 5 and 8 s (65e685e).
   Applying the old change to the new configuration would be unsafe, because a swap records the version that contains it.

### Wrong guesses

- Two workers with 3 s proofs on the busy machine seemed to stall two shards. The record showed all four advancing, with finality slower than the
  workload's timeouts. The schedule now returns to 200 ms before it requires progress.
- The `backlog` rule then failed, since it applies the new proof time's cap to blocks that were sealed under the old one. These runs used the
  longest proof time so far. The committed rule is unchanged, so it gives that false alarm after a reduction of the proof time.
- Replacing two orderers and a node by two others and another node at one instant stops the chain. That is four orderers down at once, and
  [recovery](../docs/ordering.md#recovery) then needs every node, which the status said. The schedule was split in two.

## The same promises on separate machines, with power loss

The last check left out power loss, S3 and separate machines. Another checker, which had written none of the ledger, took the promises of
the table above and chose new schedules.

The cluster had 26 cores: 5 orderers of 1, 5 nodes of 2 in three zones, 2 provers of 3, SeaweedFS on 1, and the clients on 4. It had 8 shards,
a million accounts and a retention of 10 s, so snapshots, expiry and cold reads went on throughout. The load was 1.6 to 2 times the peak's for each
shard; in the first phase the provers were 85% busy and the busiest nodes 79%. `historycheck`, and the wallet and token clients of the last check, ran beside `pollard bench`.
A power loss discards unsynced writes. Beside the faults below, each process was killed, stopped, stopped and killed, or paused every 20 to 60 s.
After each phase `pollard status` had to list no problem.

| Phase | Load | Faults | Receipts, epoch changes |
| --- | --- | --- | --- |
| Adoption, 1 s proofs, 100 s | 15,000/s on the stream | Power loss 4 times on all servers, twice on all nodes and 7 times on one, once with an empty disk; 4 zone cuts; 3 one-way cuts | 63,474; 96 |
| Cluster changes and slow machines, 110 s | 12,000/s through the SDK | `add`, `set-leader-zone`, `replace` of an orderer, `drain`, `undrain`, `remove`, `rebalance` and `set-proof-time`, each killed and repeated. 9 power losses, among them the new node's and two of all servers; an old and an empty disk; two disks at 20 IOPS; two delayed, lossy or reordering links; S3 cut off for 25 s and slow for 20; a clock 5 minutes ahead | 62,843; 87 |
| Upgrade, 70 s | 12,000/s of gRPC calls | Each start picks either release for 35 s, then `finish-upgrade`; 6 power losses, 3 of them on all servers | 46,780; 63 |
| Restore, 20 s | 15,000/s on the stream | Power loss on all servers under load; a restore from S3 that is killed and repeated; power loss just after the restored cluster's first start | 16,637; 0 |

On the product of bfc28e8 no record had a violation, the benchmark no wrong answer, and no process exited by itself. The restored cluster had each of the
wallet clients' 7,640 outcomes up to its height, and not the one above. The audit passed on 4.3 million operations. Replicas ignored 289
torn writes. Finality paused for at most 4.0 s. Two payments were final although sent after their token's revocation, each within a second, which api.md allows.

The same clients then ran on one machine at c448e3d, with a fault on each process every 7 to 9 s, through the changes, the upgrade, the restore and 90 s of 3 s proofs.
They had no violation either.

At 7ae1ed3, after the last protocol change, the first three phases ran again for 80, 95 and 56 s with other schedules, followed by the restore.
They had 150,781 receipts, 175 epoch changes and no violation. Finality paused for at most 4.7 s. The restored cluster kept the 6,187 outcomes up to
its height and none of the 12 above, and the audit passed on 3.1 million operations. The load is far below the rate from which orderers relay appends.

After the [fixes to linked groups](simulation.md), at f874b78, two phases of 100 s ran once more on 14 machines, with 12 power losses, an emptied disk, 5 partitions and 98 kills,
terminations or pauses. They had 140,482 receipts, 1,131 linked transfers, 128 epoch changes and no violation, and the audit passed on 2.5 million operations. The upgrade, the
restore and the cluster changes were not repeated, and nothing shows that this run reached the changed paths.

### Findings

1. **A task could commit a shard's whole backlog** (simulation seed 20,792 at 50ca957). The limit on committed weight restarted with each update of the chain,
   and a loop that has fallen behind applies many updates in one task. The count now lasts until the committer yields (c448e3d). The backlog's cap
   bounded the delay, and no answer was wrong. Several variants of a paused follower did not reproduce it, since a node that resumes exposes
   its blocks in one update. So only random seeds reach it, about one in 2,000.
2. **The exception to the batch order is wider than documented** (seed 21,495). A linked group with a guessed, not yet final account was refused as one,
   and ran in the node's resend after a later operation of its *other* payer. The simulation's rule and guarantees.md now name the group.
3. **`go test ./...` on 2 cores is near Go's limit of 10 minutes for a package.** Two at a time, as a user without privileges, `e2e` took 484 s and `faults` 438 s; on
   cores that other work shared, `e2e` timed out. The README now passes `-timeout`. A browser test required 10 payments a second and got 2.2; it now requires any.

Left as it is: three calls ended with `internal` from an HTTP/2 stream reset in the second phase. api.md does not list that code, but treats any failed call as unknown.

### Wrong guesses

- The benchmark reported two wrong answers in a rehearsal. It had paid from accounts that the other clients had created and closed, which its documentation excludes.
- `cluster remove` was refused for 109 s. The schedule had drained the only node of another zone, so the refusal was right.
- The cluster seemed stuck after the changes. A power loss had ended the script that starts the replacement orderer, and the status named that orderer.

### Tests that had become weaker

| Test | Decision |
| --- | --- |
| A planted bug got up to five runs | One run again. Each of the 13 was detected in 3 of 3 runs |
| RefusalAfterForward depended on random delays | LoseForwardReply repeats its fault until a forward is executed without a reply: 16 to 39 violations |
| DroppedBlockAdopted counted the scenario's own lookup | Markers are now in the record, so the checker reports it |
| AdoptedIDsSkipped affects only transfers | Kept, as a narrower bug is harder to detect. The scenario now resends an adopted ID itself |
| Ordering without a fault: 15 ms instead of 10 | Batches 8 ms apart justify 12 ms on simulated time; 11 fails |
| FuzzDecode skipped snapshots that lack an inbox; the live page could show any height | Restored |
| No limit of 65,536 unread receipts | Kept. No test had covered it, and two now cover the memory share and the send timeout that replace it |
| A drop in a planned change is excused after a heartbeat timeout | Kept. An exit logs no timeout, so a restart cannot excuse itself, and the simulation has no exception |

`TestCheckerDetectsWrongResponses` fails if any rule, `batch-order` included, has no falsified record that it reports.

### Earlier releases, as their user

73e1cfb and b282e22 each ran 3 million offered transfers with their default thresholds, wrote a backup, and an archive that deleted log segments, and were killed under load.
The new release opened both. Exports, statements, a page token, a feed cursor, evidence, a token, an open hold, a freeze and refunds gave the earlier answers.
`set-history` on the old archive made its IDs readable again, and both backups restored and passed the audit. The old commands and the old TypeScript example work
against the new cluster. Of 60 metrics only the one that the changelog names is gone.
