# Cluster versions and rolling upgrades

## Problem

b282e22 and 73e1cfb both announced the protocol `pollard/1`, although the second wrote blocks that the first could not
decode. An orderer left on the old binary treated such a committed entry as an invalid command, and went on. With it as the
leader, `status` showed one orderer at height 2, four at height 6, and "no problems"; nodes that followed it read old balances
or exited. Once it had written a checkpoint, a newer binary inherited the wrong state. Separately, every upgrade needed a full stop.

## Decisions

**One number for all formats and messages, active on the chain.** A version per format would allow finer steps, but every
pair would need a test, and an operator has only one question: may I go back? The number is also the block format's first byte.

| Where to refuse a peer | Result |
| --- | --- |
| One ALPN name per version | TLS refuses, but an alert carries neither the release nor the range, and an open connection cannot follow an activation |
| A `Hello` each way, and the sender waits for the answer | Clear, but one more round trip before the first message: 30 to 70 ms between regions, at a failover |
| **A `Hello` each way, and the receiver checks each message** | Chosen. No wait, and an activation also closes open connections. The cost is two comparisons per message |

The earlier releases ignore new fields in `Hello`, so only the ALPN name can stop them. It changed once, to `pollard/2`.

**Which unreadable entry stops an orderer?** Stopping at every one lets a single faulty node stop all five with three bytes
of garbage. Having the leader decode each proposal before it appends would put the outbox's decoding on the serial path. So the
leader stamps its newest version on the entry. An orderer that cannot read the entry halts if the stamp is above its own version, and
otherwise refuses the command, as every orderer then does. Unknown protobuf fields count as unreadable. A halted orderer stays up to
answer `status`; had it exited, it would only be "unreachable".

**Comparing states.** Orderers put their chain hash and configuration version, with the log position, in the heartbeat that
already carried their clock. Hashing the whole view per entry would also catch a wrong epoch, but that shows in the next block's hash.

- The first design only reacted to a difference. That leaves a window after each start in which the diverged orderer serves a
  restarted node, which has no earlier hash to check against. So an orderer serves nodes only *after* an equal report.
- Requiring a majority of equal reports would disable a follower that reaches only the leader. A verified peer's report suffices.
- Requiring verification before a snapshot goes to another orderer deadlocks when the others are empty or far behind, since the
  leader needs their states to be verified. It refuses only while it is unverified and knows of a difference.
- Under load a peer's report is always ahead. Overwriting the pending report with the newest would never compare any.
- The repair is the existing one for damage: move the data aside and recover as an empty orderer. If three orderers have
  diverged alike, the other two are the ones that discard their data. That is beyond the fault model, and their data stays in `damaged`.

**The data directory's mark rises at the activation, not at the first start**, or no process could go back. That write is the
one place where a loop waits for the disk, once per upgrade.

## Checked

- Clusters that the two earlier releases had really diverged, with the old orderer as leader and as follower, and with and without
  an old node: after the upgrade each gave the right balances on every node, repaired that orderer alone, and passed the audit.
- A wrong guess: the first test left an orderer *and* a node on the old binary after a full stop, and expected service. The other
  four orderers rightly wait, since they cannot prove what was final; `status` names both processes.
- The history checker verifies evidence, so it has to be built from the next release too. Auditors and offline verifiers are in
  the same position, which is why the upgrade page lists them before `finish-upgrade`.
