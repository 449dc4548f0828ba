# A removed node that still ran blocked every restore

**Found by** a review of the restore's probes.

**How it showed.** On real processes, node-4 was removed and left running, and all other processes were killed. `restore` failed with "a live cluster of this ledger answers". No money was at risk.

**Cause.** The node refuses every call, but neither `/healthz` nor the answer to a probe looked at its membership.

**Fix.** A node that its own configuration lacks does not report itself as writable, answers no probe and writes no manifest. The same run then restored the ledger.

**Limits.** A node that has not learned of its removal cannot be told from one that is cut off, so it must still answer. Stop it.
`TestKnownBugNodeThatHasMissedItsRemovalBlocksARestore` is the expected failure. These ways around it were judged from the code, and none was built:

| Option | Why not |
| --- | --- |
| A node stops answering after some time without the orderers | A live cluster whose orderers are down or cut off would look stopped, and pay again later beside the restored one |
| The restore ignores the answer of a node that the backup's configuration has removed | The name may have been added again since. And a probe has one answer, the next manifest: a removed node that writes it first hides a live member |
| The same, but the answer has a config version, and the restore probes again | The removed node can win each probe, so it must also read its removal from the location. That changes the manifest, the monitor and `/healthz`, all of them part of the fence, to save an operator from stopping one process |

**Tests.** `TestRemovedNodeAnswersNoProbe`, `TestRemovedNodeDoesNotCountAsALiveClusterForARestore`.

**From cluster version 5 on,** [the seal](seal.md) replaces this fence, and its tests replace the expected failures.
