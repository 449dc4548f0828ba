# One budget for all test clusters

## Problem

The whole check failed three times on a machine half as fast as ours, each time in other tests. [An earlier fix](tests-on-a-busy-machine.md) limited the
clusters of each package, but `go test ./...` ran five such packages at once, beside the simulation and the unit tests. A failure began with dozens of
steps, so its first lines said nothing. The last failure's own cause was [a livelock in the product](handshake-livelock.md).

One cluster of the fault suite under the race detector takes about 3.3 cores: 0.75 for the test with its proxies, 0.5 for each prover, 0.35 for each node
and 0.13 for each orderer. It takes 1.7 GB and grows from there.

## Options for the budget

| Option | Verdict |
| --- | --- |
| `go test -p 1 -parallel 3 ./...` | It also compiles one package at a time, and 3 fits only one size of machine |
| A lock file for each core, shared by all packages | A test that starts a second cluster, or a package that holds a shared one, can deadlock across processes. Not built |
| **One lock for the machine, and a weighted budget inside the package that holds it** | Chosen. A shared cluster is then only a lower capacity |

The unit is a process: 0.4 cores and 200 MiB, or 1 core and 600 MiB with the race detector. So 32 cores admit 8 default clusters, or 3 with it, and 8 cores 2 or 1.

Only a test's first request waits. A second cluster is granted at once and delays other tests, since waiting with a running cluster would need a rule against
deadlock and would eat into the test's deadlines. All packages build the binary to one path under the lock, where Go skips the link if it is current.
`scripts/test` runs the unit tests and the simulation first, and the packages with clusters afterwards.

A reviewer who had not written the change compared the packages, flags, assertions, deadlines and seeds, and found one loss of load. Tests on the shared
cluster were counted as whole clusters, which cut their concurrency from 5 to 2 under the race detector. They now count as 4 processes. Where the budget admits
only one test, they run one at a time, where two did.

## The report of a failure

Steps are now kept and printed after the failure. Four lines come first: the last steps, the machine's load and pressure, the chain's height 3 s apart, and the counts of
terms, epochs and heartbeat timeouts. Sampling the height throughout would have added load to every passing test, so it is read only after a failure.

The first version reported a stall for a healthy cluster whenever it ran in a cleanup: Go cancels the test's context before that, and the proxies closed with it. They now have
their own context. A load that has already stopped still looks like a stall, and the line says so. A long message from a plain `t.Errorf` still comes before the report.

## Ports

`FindFreePorts` assumed Linux's default ephemeral range. Where that range is 16384 to 32767, outgoing connections took the ports of restarting processes. It reads the range now.

## Counts

Every run of the changed suite. The 8-core machines are separate virtual machines, and "busy" is beside 16 busy loops.

| Run | Idle | Busy |
| --- | --- | --- |
| With `-race` on 8 cores, before the review's fixes: each of the five packages, and `OfferDroppedBlocks` | 2 of 2 | 2 of 2 |
| The same on the final code | 10 of 10 | 10 of 10 |
| `test/faults -all` with all 13 planted bugs, and `test/upgrades -all`, on 8 cores | 10 of 10 | not run |
| `test/faults -all` on 32 cores beside 32 busy loops | | 3 of 3, in 364 to 392 s |
| `scripts/test` on 2 cores, before the review's fixes | 1 of 1, in 25 minutes | |
| `.ci/run` on 32 cores, before the review's fixes | 1 of 1, in 28 minutes | |
| `.ci/run` on 32 cores, on the final code | 1 of 2, in 30 minutes. The other ended early at a link to this entry, which was not yet committed | |

The whole check took 20 minutes before the budget.

The failed run was of 3bef30c, which had two links to this entry but not the entry itself. 18e6958 adds it and changes nothing else. In a fresh clone,
`TestRelativeLinksResolve` fails 20 of 20 times at 3bef30c and passes 20 of 20 with this file added. That test reads the journal, so a change to the journal alone
still needs `go test ./cmd/pollard`.

[The next entry](causing-faults.md) removes the waits for chance, and has the later counts.
