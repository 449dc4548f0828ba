# The end of cluster version 3

**Problem.** Version 5 would have been the third version that one release runs. Version 3 had branches in the orderer, the node, the shards, the gateway and the history checker, and a known wrong answer that exists only
while it runs. A configuration without a version meant version 3, so 82 of the orderer's 133 tests ran a protocol that no new cluster uses. Data of versions 1 to 3 must still open whole.

| Option | Result |
| --- | --- |
| Refuse old data, and require a pass through 34da23f | Breaks the promise that data opens |
| Treat every earlier configuration as version 4 | A replay would accept blocks that the first run refused, and nothing would record `first_version4_height` |
| A node runs `finish-upgrade` at its start | That node needs a view of version 3, so every part of it needs a state in which it has one and serves nothing |
| The first ordering leader appends an ordinary configuration change, and no orderer serves a node before it | Built. Nodes never see version 3, and the log stays readable by 34da23f |

The leader waits until it has applied an entry of its own term and a majority has confirmed its state, since it copies its configuration. The change is a compare-and-swap, so a repetition by a later leader does nothing.
It records the revoked token names. It records no bound in time for certificates, since version 5 replaces those bounds.

## Two traps

**34da23f in version 3 has overlapping versions.** It announces 3 to 4, and this release 4 to 5, so the handshake let them talk. One upgraded orderer that won an election would have ended version 3 under running nodes, with no way back.
One orderer left on 34da23f that won it would never have activated anything. Letting followers propose the activation fixes only the second. So a process that knows only of version 3 refuses a peer that could run it.
It takes a majority of upgraded orderers to activate, and afterwards 34da23f joins in version 4.

**Nodes of version 3 look new.** Their position file has no exposed state, and a node without one gets a snapshot only once another node or all five orderers know the last added node. After a full stop with an orderer down, no node
would ever have been admitted. The existing test with a left orderer hid this, since its checkpoint was still at index 1. A node that reports a log position has followed the chain before, and is admitted
(`TestNodesOfVersion3AreAdmittedWhileAnOrdererIsDown`).

## The three orderer tests that failed in the newest version

None showed a fault of the product. Each had a setup that only version 3 allows.

| Test | Cause | Now |
| --- | --- | --- |
| `TestRecoveryThroughTheNodesHearsANodeThatItDoesNotKnow` | Its new node got a snapshot although no other node knew of it, which version 4 forbids | The first node learns of the addition, but not of the block. A second case cuts the new node off |
| `TestNodeStopsOnAnotherChain` | The orderers halted on the node's report, so the node never received the other chain | The reports are dropped, so that the node's own check runs |
| `TestEntryOfAnEarlierReleaseKeepsItsScopes` | It rewrote entries to have no leader version, but their configuration named a cluster version, which such a leader cannot activate | It writes a log from before version 3, and starts on it twice |
