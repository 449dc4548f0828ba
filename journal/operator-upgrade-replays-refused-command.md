# An upgrade executed a command that the earlier release had refused

**Found by** an independent test of the operator's tools. On 73e1cfb, `token create --scopes backup` was refused. After the upgrade the
token existed and the next configuration change was gone: a revoked admin token paid again, or the chain fell from height 12 to 1.

**Cause.** The log keeps refused commands, and a start replays it with the running release's rules, which had five more scopes. Nothing
compared the result with the stored chain. All five orderers erred alike, so their comparison with each other passed.

**Fix.**

- An entry without a leader version has the three old scopes (`chain.CheckRulesOfLeader`). A comparison of the three releases' rules for
  configurations, claims and runs showed no other one that treats a command of an earlier release's programs differently.
- Each start first replays the log on a copy of the state. The orderer exits, and keeps its data, if a block or its configuration differs
  from the stored record, if the replay refuses a stored block, or if a later change builds on one that the replay refuses. A
  majority that errs alike thus never runs, and cannot make the others discard their data.
- Records are synced each second. An idle ledger had none on the disk to compare with.

**Rejected on paper.** Comparing while the orderer runs would have to hold back digests, checkpoints, expiry and snapshots. "The replay ends below
the stored chain" alone is no proof, since a damaged log may have lost its tail and must still recover by itself. Validating before proposing
does not help, because the state can change before the entry is applied.

**Cost.** A start applies the log after the checkpoint twice. No format changes. A configuration change that replays differently is not detected if no block
and no further change follows it. A cluster on which 1a356d4 has already executed such a command must pass a checkpoint before this upgrade.

**Tests.** `TestEntryOfAnEarlierReleaseKeepsItsScopes` and `TestOrdererWhoseReplayDiffersKeepsItsDataAndDoesNotStart` fail without the fix.
