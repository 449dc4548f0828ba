# A copy of a running process

## Problem

A cloned machine has the original's certificate and data. Peers sent to the original but accepted messages from both, so each message
of the other one looked like a restart. On release 73e1cfb payments took up to 10 s. Just before this change, four loopback runs of 8 s
(a node or the ordering leader, with the same or its own advertised address) had no payment above 0.72 s, against 0.55 s without a copy.
But both processes kept running and `status` said "no problems", and [nothing makes two voters under one name safe](orderer-recovery.md).

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Report an incarnation that alternates | It prevents nothing, and each protocol would need its own check |
| The newest start wins | It needs clocks, and a copy in a restart loop would keep displacing the original |
| A lease on the chain | An orderer must start without a majority |
| A machine ID in the data directory | Clones copy it too, and it forbids moving a disk |
| **Hear only the instance that dialing reaches** | Chosen. The transport does it for all roles, with a random ID in `Hello` |

## Telling a restart from a copy

A wrong verdict would stop a healthy process, so it must not depend on timing. The first idea was that the old connection still
acknowledges. But a slow link or a proxy delivers acknowledgements of a dead process. Instead a peer requires three handshakes in
order: with A, then from B, then with A again. Each is interactive, so B ran during A's life. If the third finds another instance, it was a
restart, and the peer drops the stale connection.

The copy exits only on an orderer's notice. A process with a newer certificate and another address is a replacement: it is ignored and
reported, but keeps running.

## A mistake

The first version forgot the verdict with the connection. Its test failed once, with one message of the copy delivered, most likely after a
stall had timed the connections out. With the reconnection forced and delayed, 37 were delivered. A proven copy now stays ignored until a dial reaches it.

## Result

In the same four runs the copy exited with status 1, `status` named it, the slowest payment took 0.70 s and the audit passed. When the
original was paused for 12 s, a copy at its own address took over, and the original exited when it resumed.

Two limits remain. A copy that shares no peer with the original, as across a partition, is found only when they next share one. A copied
prover dials nobody, so it stays idle and unreported.
