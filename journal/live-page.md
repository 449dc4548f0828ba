# The live page's data

## Problem

The page derived its charts from block headers. A trial as a new user showed that this could not be made right:

- A header has a weight, not outcomes. A split of three credits counted three times, and a rejection as a success.
- Opening the page read up to 16,000 headers, 10.5 MB. With a rate-limited token there was no rate for minutes.
- The page kept its own buckets and guessed the clock offset from the newest block. After a time offline, it drew old traffic as current.

## Options

| Source | Verdict |
| --- | --- |
| The node sums up headers | Cheap, but headers lack outcomes. Adding them would change a stored and proven format for a chart |
| The serving node reads the change feed | Right, but it moves every operation (60,000 a second) to one node for each viewer |
| Each shard's leader counts | The counts vanish with the leader, so the chart would lose a third of its past just when someone looks |
| Every replica counts as it applies a block (chosen) | The store has the decoded body anyway |

Only the last was built. Sums are keyed by the chain's ordering time, and latency is the difference of two times on the chain, so all replicas of a shard
have the same sums. The serving node takes the largest for each shard and second; a lagging or restarted replica then does no harm. Each store also reports
the second from which it is complete, so that after a restart of all nodes the chart starts later instead of showing zeros.

Counting takes 0.5 µs for a block of 250 operations (`BenchmarkActivityLogAddBlock`, one run on a shared machine), or 2 ns an operation, and 2.5 KB for each
store. The sums travel only with `with_activity`, since other callers of the replica reports do not need up to 64 entries for each replica.

Latency is a mean and a maximum, because both merge exactly. Percentiles are in the Grafana dashboard.

## The page

- It makes one call a second and keeps no history, so each answer replaces everything.
- A timer, not the call's timeout, marks the figures as old. The timeout must exceed the 5 s for which a node waits for a shard; the warning comes after 3 s.
- A token is stored only after a node has accepted it. Before, a token that `fetch` refused as a header value stayed stored and locked the tab.
- A lookup calls `GetTransfers` first, and `TraceTransfer` only for the blocks. The second needs an ordering majority and the payees' shards, and the outcome should not.
- Problems are grouped in the page, by parsing the lines of `GetStatus`. A line of an unknown form is shown as it is.

Measured on a busy shared machine, with 64 shards, about 1,500 payments a second, a height above 18,000 and a token limited to one element a second:
three reloads showed a rate after 1.22, 0.55 and 0.26 s. In the first two, the calls before the reload had used up the token's rate, so the page had to retry.
One answer has 46 KB and took 12 to 24 ms. The warning came 2.1 s after a pause of the node, instead of 11 s.

The tests found one race: the sign-in form was visible before its script had loaded, so a fast sign-in did nothing. The script now reveals it.

## The container image

It is still untested. The build needs a base image from a registry, which the test machine cannot reach, and buildah 1.28 could not start any container
there: crun does not support its hybrid cgroups.
