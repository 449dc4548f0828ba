# A node learns an outcome from the chain, not from the leader

## Problem

Any node takes any transfer and forwards it to the payer's leader. The caller needs a second answer half a
second or more later, and the leader may be dead by then. Replies can be lost or duplicated on the way.

## Options

| Option | Leader's state per waiting transfer | Leader dies after its block is ordered | Lost second message |
| --- | --- | --- | --- |
| The leader pushes the outcome | a waiter | the router resends and waits for the next leader | needs a timer and a resend |
| The router polls | none | the same | the next poll |
| **The router watches the chain** | none | no delay | there is no second message |

The pending receipt names an epoch and a block number. Every node already receives every ordered header. If
that number is ordered in that epoch, the transfer is final. If the epoch ends first, it is dropped.

This relies on an epoch and a number identifying one block. An epoch is granted to one start of one process,
and that process never rebuilds its tentative state within an epoch: after a refused block or a damaged store
it gives the epoch up. A node also remembers the epochs that it has taken outside the replica, so removing and
recreating a replica cannot take one twice. The leader still compares each ordered header of its epoch with the
one that it sealed, and stops if they differ.

## A refusal must mean "no effect"

With a network that duplicates messages, a forward can be refused for overload and its duplicate executed a
moment later, after the caller has been told that nothing happened. Each forward therefore has a number that
grows, and a leader ignores one that is not above the last from that router. Reordering becomes loss, which the
router's retry already handles.

A "not the leader" reply was considered and left out. It cannot clear the doubt about a duplicate that was
executed earlier, and the router learns the new leader from the chain just as soon.
