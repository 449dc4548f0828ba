# Modelling and testing adoption

## Problem

Before adoption, an ended epoch meant "dropped", and that one comparison was easy to trust. With adoption a block can outlive
several epochs, so a mistake either orders a block that a client was told is dropped, or discards a body that later becomes final.
The rule was modelled before it was built.

## The model

The first idea was to model the claimant's fetch from its supporters. Instead, a claim in `model/epochs.pml` may list any block with
its ancestors. That needs no state per claim, and checks more: the orderers' rule must hold against every list. It paid off at once,
because the implementation claims first and fetches afterwards, and may list a block with no durable copy. The model needed no change.

| Case | Blocks, epochs, restarts | States | Time | Result |
| --- | --- | --- | --- | --- |
| `epochs` | 2, 2, 1 | 2.3 million | 24 s | holds |
| `three-epochs` | 2, 3, 0 | 1.4 million | 13 s | holds |
| `three-epochs-one-disk` | 2, 3, 1 | 21 million | 258 s | holds |
| `three-blocks` | 3, 3, 0 | 71 million | 796 s | holds |

The two large cases were run before the assertion about later epochs was added; the two small ones have the same states with it.
No counterexample to the design was found. Each of these variants has one:

| Variant | Removes | Counterexample |
| --- | --- | --- |
| `without-trimming` | The orderers' check of the list | A block that one claim omits returns with the next. It needs three epochs, so the old size would have missed it |
| `without-adopted-watch` | `excluded` in watches | An adopted block is reported dropped, and ordered |
| `without-adopted-retention` | `excluded` in discards | Every replica discards an adopted body |
| `without-adopted-majority` | The new leader's own count of copies | The only copy's disk is lost |
| `without-adopted-parent` | Building on the last adopted block | An accepted block is replaced without being excluded |

Not modelled: the IDs of adopted blocks, and replica moves. A planted bug covers the first, and the simulation the second.

## On real processes

Paused provers keep every sealed block unordered for as long as a scenario needs, so no assertion depends on timing. A marker is a
transfer that is sent once: it must become final with the epoch and number of its acceptance. The checker got the same rule for
every pending receipt.

Adoption silently weakened an old test. `DelayDeposedLeader` delivers the headers of dropped blocks late, but those blocks are now
adopted. It now restarts the other replicas, which forget their lists, and its planted bug is detected again. Two other planted bugs
were now stopped by the product itself (a leader's assertion, and the orderers' money check) before a client saw them. Each got a
second edit, so that they still test the checker.

## A slow disk without privileges

| Option | Verdict |
| --- | --- |
| cgroup I/O limits, dm-delay | Need root and a block device |
| `strace -e inject` | Attaching slows every system call, and needs ptrace rights. Not tried |
| A build with a patched `Sync` | Does not test the released binary. Not tried |
| A seccomp filter that suspends `fsync` and `fdatasync` | Chosen: about 100 lines, and the delay can change while the process runs |
