# An orderer that returns with an old or empty disk

## Problem

Raft is safe only if no disk forgets a vote or an entry. A restored image looks healthy from inside, so every start must be
treated as a possible loss. Two requirements pull apart: (a) nothing final is lost, even while the other holders of an entry are
unreachable, and (b) three intact orderers resume, also when one has just restarted. From inside, the two situations look the same.

The starting sketch: abstain until a *floor* is known, from a leader that a majority confirms, from three fenced peers, from all
five, or from every node. The comment of package recovery has the protocol that was built. This entry records how it differs and why.

## Six holes in the sketch

X is the recovering orderer and L the leader. Holes 1 to 4 were found by reasoning and then reproduced in Spin, as the
`without-` cases of model/cases.txt.

1. **A confirmed leader is not enough** (`without-vote-nonce`, one failed disk). C campaigns in term 2 and gets X's vote. X loses
   its disk. L, in term 1, is confirmed by A and B, so X follows it, and L, X and A commit an entry. C's delayed request now
   reaches B. C wins with its own vote, B's, and the one that X forgot, and it lacks the entry. Fencing at the highest known term
   plus one does not help, since C's term can be any distance ahead. The known remedy is a vector of crash counters on every
   message, but an old disk cannot supply an increasing counter. Instead each orderer has a random nonce that changes when it hears
   of any restart, and a vote request must repeat it. A campaign that began before the restart can then get no new vote from
   anyone who answered X.
2. **A fence can be forgotten before the last one is set** (`without-second-round`, two failed disks). B is fenced and answers X,
   loses its disk, recovers through L, A and C, and acknowledges L's entry. Only then are A and C fenced. So replies count only
   from incarnations that qualified in two consecutive rounds. It costs one round trip.
3. **Nodes do not know the orderers' terms** (`without-era`). The unreachable orderers and the old X may have elected leaders that no
   node heard of. A new leader could reuse such a term, or later lose to a log from a higher one. A recovery through the nodes
   therefore jumps to a fresh range of 10^12 terms, which every node reserves first.
4. **A node's disk can be old too** (`without-node-confirmation`). Its fsynced position then proves nothing. A node counts as a
   witness once it has done a ReadIndex since it started. The price: with only three orderers, one of them restarted, *and* a node
   that restarted during the outage, ordering waits for a fourth orderer. That is (a) winning over (b).
5. **The nodes protect what was exposed, not what raft committed.** The unreachable orderers may have committed and applied an
   entry that the new history lacks. Raft acknowledges an append below its commit index without comparing terms, so they would
   diverge silently. `checkCommittedPrefix` compares across eras, and such an orderer recovers as empty. For the same reason a chain
   query carries the node's chain hash. `TestUnexposedCommitsAreSuperseded` fails without the check.
6. **Not every committed position is a floor.** An entry of term 2 that a leader commits in term 4 can be missing from a log that
   ends in term 3 (figure 8 of the raft paper), yet that log compares as newer. Orderers therefore stream only when their applied
   entry is of their current term. This one rests on reasoning alone: the model commits a leader's whole log at once.

## My own mistakes

- I let restarted nodes count when four orderers answer, arguing that a loss then takes three failed disks. The code took the floor
  from the nodes alone, and the argument needs the four logs too. The scenario with an old disk on both an orderer and a node went
  from height 5 back to 2 on its first run.
- The source "all five" took the longest log even when three of the five were visibly empty. That is beyond the fault model, but there
  the cluster must stop, and the whole-cluster simulation made it fork. Now only the nodes can give a floor in that case. Three *old* disks
  cannot be detected; any node that is reachable still raises the floor to its own position.
- A checkpoint in the middle of an apply batch compacted entries that raft still considered unapplied, and a later campaign
  panicked. Two of about 1,000 random seeds found it.
- The first model "held" for recovery through the nodes in 5,494 states, because a missing transition kept that recovery from ever
  finishing. Three broken variants that also held exposed it. Without them the result would have been believed.
- With three terms in an era, the model counted from one era into the next and found two leaders in a term. That is an artefact of
  the size, but it names an assumption: elections alone must never exhaust an era.

## A new raft ID, or the same one

The plan was that an orderer that lost entries rejoins as a learner under a new ID, because a leader never lowers a follower's
`Match`. The options were compared on paper, and only the last was built.

| Option | Old disk while two others are down | Cost |
| --- | --- | --- |
| New ID, learner, joint change | Stops: the change needs three *other* voters | Must detect the loss first. An old disk also brings an old membership, so a floor is needed anyway. |
| Same ID, leadership transfer to reset `Match` | Resumes if a running orderer has the floor | An election on each restart |
| **Same ID, the leader resets that one `Progress`** | Resumes if a running orderer has the floor | Relies on `ApplyConfChange` working outside the log |

The leader removes and re-adds the voter locally whenever its incarnation changes, with a placeholder voter so that no intermediate
quorum is too small. (Both changes in one `ConfChangeV2` do not work: that enters a joint configuration and keeps the progress.) The
floor does what the learner phase was for. Membership never changes, and a replacement machine takes over a name. What this gives
up: the group cannot be resized, and nothing makes two live processes under one name safe.

## Evidence

| Spin case | States |
| --- | --- |
| 5 orderers, 1 failed disk, 2 later terms | 1,077,814 |
| 5 orderers, 1 failed disk on the leader, a candidate or a voter, 2 candidates | 5,540,158 |
| 5 orderers, 2 failed disks | 2,988,198 |
| 5 orderers and 1 node, 2 failed disks | 2,339,568 |
| 3 orderers and 2 nodes, anyone campaigns or fails, all sources | 697,819 |
| 3 orderers and 1 node, 2 restarts, 2 new eras | 17,915,497 |
| Shard epochs: 2 blocks, 2 epochs, 1 restart | 1,833,888 |

All 12 broken variants have counterexamples. The five-orderer cases restrict who campaigns and who fails: with two candidates, two
later terms and three possible failures together, the search had not finished after nearly four minutes. Not modelled: a second search
for a lower floor, and a change of the node set during a recovery. For the latter the search takes the newest configuration that any
reply reports, so it misses a new node only if no answering orderer and no older node has seen it join.

Eight mutations of the Go code (no nonce check, no floor check, no abstention, no progress reset, no divergence check, no node fence,
no wait for the read index, no log fsync) each fail at least one test of `internal/ordering/orderer`.

## Names

This entry uses the first names. In the code and the manual, the *floor* is now the required position, an *era* a term range, and the
*witness* file the position file.

## The read of one round trip

A node confirms a read by asking all orderers for their term, outside raft. That had tests but no model, so it was to be checked or deleted.
Deleting it would cost a node outside the leader's region a second round trip, so `recovery.pml` got one read that starts at any time.

| Case | States | Result |
| --- | --- | --- |
| 3 orderers, one old disk | 0.3 million | holds |
| The same, with one reply fewer than a majority | | a stale read |
| The same, and an orderer replies before it has recovered | | a stale read |
| 3 orderers and a node, recovery through the node | 2.5 million | holds |
| 5 orderers, one old disk | 57 million | holds |
| 3 orderers, a node and two restarts | over 117 million | not finished within 12 GB |
