# A revoked certificate worked at a process that was behind on the chain

**Found by** a review of this journal.

**Cause.** Revocations are on the chain. A process with an old or empty disk has not seen the later ones.

**Wrong guess.** That nothing could be done, and that the leaders bounded the harm. They did not: a follower forwarded a revoked node's proposal, and a
node relayed its operation, and in both cases the leader saw only the valid certificate of the intermediary. A prover that had just started served any node.

| Process | Rule | Cost |
| --- | --- | --- |
| A starting prover | It hears no node until a majority of the orderers has sent it one list. An orderer sends one only once it has caught up with a leader, and at once when the prover asks | A prover that restarts without an ordering majority proves nothing, when nothing could be ordered anyway. It must reach the orderers |
| A starting node | It hears only orderers until its first view, which a majority has confirmed | None: it has no replica open before that |
| A node whose view is over 10 s old | It relays no operation. It already led no shard and took none from a client | The sender uses another replica |
| An orderer | The leader ignores a forwarded proposal until the follower's heartbeat shows the last revocation | After a revocation, such a proposal may need one resend |

An orderer that lacks a revocation serves only the chain from before it, which the revoked process was allowed to read.

## What no fix can cover

Take a process that reaches no ordering majority, and one peer that was a member when it last did. In one history that peer is still a member, and in another it has been revoked since.
The process has the same state and gets the same messages in both. So it either refuses every peer in both, or accepts this one in both.

Refusing is possible only for what can wait for the majority, and the rules above do that for every change of the ledger or the configuration. The rest cannot wait. An orderer needs
the replies of orderers and nodes to form that majority, and a starting process must hear the orderers to learn anything. A running node must answer lookups without a majority, which is a promise of the API.
So a revoked process that is left running can still exchange messages with a process that is cut off or starting, and read what that one has. Only a forged message could do harm, and orderers and nodes are trusted not to forge.

Short-lived certificates would bound the time, but stop a cluster whose renewal fails.

**Tests.** `TestProcessBehindTheChainRefusesARevokedCertificate` on real processes, `TestProverServesNodesOnlyAfterTheRevocationsOfAnOrderingMajority`,
`TestNodeBehindTheChainRelaysNoOperation`, and `internal/ordering/orderer/revocations_test.go`.
