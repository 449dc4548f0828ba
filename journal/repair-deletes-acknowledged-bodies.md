# The automatic repair deleted the only copies of final blocks

**Found by** an independent test of storage.

**How it showed.** Replicas A and B had saved block N, whose proposal waited at paused orderers. C lacked it. Both A and B then found a damaged ID table, and copied C's store.
The orderers resumed, 8 to 12 transfers became final in blocks that no replica had, and the shard stopped: 4 of 5 rounds.

**Cause.** The repair accepted any copy that reached the *ordered* tip, and deleted the damaged directory with its intact log. But an acknowledgement is a promise about blocks that are not yet ordered.
The four paths that replace a store each had their own rule for those bodies. The rebuild salvaged them, the history copy moved them, and the snapshot and the copy of an intact store waited until there were none.
The copy of a damaged store had no rule.

**Fix.** All paths end in `Installer.Finish`, after the old store has closed and so stopped acknowledging. That now finds the copy's tip in the copy's own log, appends each intact body above it from the old log, and
syncs them before the rename. It takes no argument, so no caller can forget or misstate anything. The three other rules are deleted. An unreadable body is left out, and the new store ID makes its acknowledgement lapse.

Two lesser gaps are closed too. A replica saves an ordered body from its memory if its store lacks it, and asks damaged peers for a body that is 3 s overdue.

| Option not taken | Why |
| --- | --- |
| Salvage in the repairer, as the rebuild did | A fourth copy of the rule. It would also have to open the copy first, which loads the whole state twice |
| Save the bodies after the new store has opened | A crash in between loses them |
| Wait until the chain has ordered or excluded them | Without a majority that is never, and a damaged store does not know what it has acknowledged |
| Leave out the bodies that the chain has excluded | It needs an argument from each caller. The replica discards them after opening, as after any restart |

**Cost.** Nothing on the payment path. An installation reads the copy's unindexed log once more, and the old segments that may have a later body: normally one of 32 MiB, or all if the manifest is damaged. No format changes.

**Wrong guess.** The first scenario passed without the fix. The replica that found its damage first copied the other holder, whose log had the body, and then served it back. The two must be unable to copy each other.

**Tests.** `TestRepairKeepsTheBodiesOfAProposalInFlight`, also with one holder damaged and the other emptied, and `TestInstallationKeeps…`, with a crash at each write.
`TestReplicaSavesAnUnreadableBodyAgainFromItsMemory` and `TestDamagedReplicaSuppliesABodyBeforeItsOwnRepair` show the lesser gaps.
The random seeds now damage any number of a shard's replicas while proposals wait. Without the fix, 5 of 120 seeds lose an ordered block. With it, none of 600 does.

The new fault changed each seed's trace, and seed 12 then met a gap in the model: a linked group across shards is also rejected if a member raises a hold whose payee has closed. The model now knows that cause.
