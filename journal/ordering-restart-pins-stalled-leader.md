# After a restart, an orderer that lost large packets stopped the chain

**Found by** an independent test that recorded clients' requests under faults. It dropped the ordering leader's packets above 8,500 bytes, and restarted
all orderers, or three followers, before the leader stepped down.

**Symptom.** The faulty orderer led for as long as it ran, and nothing became final. `status` blamed the four healthy ones.

**Cause.** Each restarted orderer took the longest log as its required position. That ended in an uncommitted entry which only the faulty orderer had.
So none could lead, and a stalled leader [stepped down](ordering-leader-without-replication.md) only if others could.

**Why the position cannot simply be lowered.** The orderers are in the same state if two followers acknowledged that entry, a node exposed it, and both then lost
their disks. The restarted leader does not remember its commit index reliably. Only the nodes can tell the two cases apart.

**Fix.** Killing the faulty orderer had resumed payments, through the nodes, so it now does the equivalent: it steps down and answers no recovery request for up to 10 s,
or until there is a leader. The others repeat their search, and get the newest position that a node has exposed. If that is the entry in question, they still cannot lead,
and the faulty orderer returns. No rule of voting or recovery has changed, and no message, so it needs no cluster version.

It withdraws only if three others run, each of which can lead or never could since its start, and two of them have all entries that it knows as committed. Otherwise a copy explains the stall,
and another leader would restart that copy. The stall before each further withdrawal doubles, up to 24 s, so that a slow append completes.
A leader that stalls and stays now also names itself in `status`.

**Cost.** On real processes, payments were final 6 s after the restart in both variants. A withdrawal that elects nobody delays the orderer's return by 10 s, longer on slow machines.
One that succeeds starts a new term range.

**Still open.** While a node is down too, the chain waits for that node or for the network. After a restart of all orderers no fix is safe, since that node may have exposed the entry.
If the leader itself did not restart, it knows that the entry is uncommitted, and a new message could tell the others. That was not built.

**Tests.** `TestStalledLeaderIsReplacedAfterARestart`, `TestWithdrawalKeepsAFinalBlockThatOnlyTheStalledLeaderHas`, and the expected failure
`TestKnownBugStalledLeaderIsReplacedAfterARestartWhileANodeIsDown`. The Spin case `withdrawal` holds in 6.5 million states. It has three orderers, and
represents the repeated search as a second restart.
