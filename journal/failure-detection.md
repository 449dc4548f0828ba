# Detecting dead and slow nodes

## Problem

Each replica sent each peer a heartbeat every 100 ms from the shard's loop, and waited 500 ms. That was most of the 850 ms that a
silent node cost, and it could not be shortened: a busy loop was late by itself, and a false alarm dropped blocks. A node whose
packets were delayed by 200 ms kept its shards for ever, since it was never silent.

## Silence

Heartbeats now pass between nodes, every 25 ms, from a loop of their own, and carry the status of all shared shards. With 6 nodes
that is 200 messages a second per node instead of 640.

Only the last of these was built.

| Timeout | Verdict |
| --- | --- |
| Fixed, 125 ms | Every longer stall of a noisy host would be a false alarm, for ever |
| From the round trip | Distance does not make heartbeats irregular, so three regions would get a slow failover for nothing |
| Mean and deviation of the gaps | Stalls are rare and long, so they hardly move either |
| **Twice the longest recent gap**, halving every 15 s, from 125 ms to 1 s | One false alarm teaches it. A gap above 1 s is an outage and teaches nothing, so repeated faults do not slow the next failover |

Time is a count of the observer's own ticks, so a process that resumes blames nobody. [Adoption](adoption.md) makes a false
alarm cost one open block. In the simulation, a paused leader costs +216 ms with this timeout and +736 ms with 500 ms.

## Slowness

A node reports one latency: the highest of a confirmed read from the orderers, which includes the fsync of its position; the
median save of a body; the median round trip to its peers; and any hung read or stuck loop. Each is the **minimum** over the last
0.4 to 0.8 s. A mean would move shards for every hiccup, while a minimum rises only if every sample is slow and recovers with the
first fast one.

The rule is relative: more than twice another replica's latency, plus 50 ms. Regions that are 30, 60 and 70 ms apart stay inside it,
and so does a slowdown of all machines.

## Wrong guesses

All three were found by reading the code, before any measurement.

- The age of a running save was first recorded as a sample on every tick. A save that had just started then held the minimum
  down, so a disk that took 400 ms would look like one that took 100. Only an age above the current value counts now.
- The node's disk latency was first the maximum over its replicas. Each has one or two samples in a window, so that was in effect
  the worst recent fsync. It is now their median, and only a hang counts by itself.
- Followers first had their own rule for deposing a slow leader. A leader that hears its peers can compare for itself, and one that
  does not is deposed for silence.
