# Adopting a failed leader's blocks

## Problem

A body is on a majority about 10 ms after its seal, but its proof takes 0.2 to 3 s. A new leader started from the ordered tip,
so every failure cost the detection plus a whole new block and proof: 530 ms with 0.2 s proofs, and 2,200 ms with 1 s proofs. A
planned handover had to wait until all blocks were ordered. Because a leader change was expensive, detection had to be slow and
a slow machine had to be tolerated.

## The rule

A claim lists blocks, and the chain keeps those that extend the tip and could still have been ordered just before the claim.
`ShardStatus.IsExcluded` then decides every drop. `model/epochs.pml` checks the rule with arbitrary lists.

| Option | Why not |
| --- | --- |
| Accept any proven header of an ended epoch that extends the tip | The new leader would not know on what to build, and no node could ever report a drop |
| Re-seal the same operations in the new epoch | The header hash changes, so the proof is lost, which is most of the cost |
| Consensus within the shard | A second group per shard, for a list of a few hashes that the chain can hold |
| The claimant fetches its supporters' blocks before it claims | One more round trip before every claim. Safety does not depend on it, so the fetch overlaps the claim instead. If it fails for 1 s, the leader resigns and the next claim lists only what is held |
| Headers on disk beside the bodies | It would let a restart of the whole cluster keep its unordered blocks, for a new log record. A replica that restarts has not survived, and its callers resend anyway |

## One path for a handover

The first plan had the old leader claim the epoch for its successor, as before. That needs a second kind of claim, a state for
"proposed, outcome unknown", and a fallback vote for a leader that cannot reach the orderers. A leader that simply resigns, with
its list and its successor's name in its heartbeat, is already a vote. The successor claims through the failover path, one
message later. A leader without the orderers leaves in the same way, so followers need no rule about a slow leader at all.

## Each mechanism by itself

The simulation's failover scenario: 3 nodes, 3 shards, 0.2 s proofs, spare provers, 200 payments/s. Each figure is the slowest
payment of ten runs with the fault at ten phases of the block interval, less the fault-free 476 ms. Time is simulated.

| Without | Node killed | Node paused | Node drained |
| --- | --- | --- | --- |
| Nothing | +28 ms | +216 ms | +4 ms |
| Adoption | +268 ms | +396 ms | +244 ms |
| Collecting the proofs in flight | +148 ms | +280 ms | +8 ms |
| Sealing resends at once | +28 ms | +268 ms | +4 ms |
| Resigning at the shard's turn | +28 ms | +216 ms | +4 ms |
| Timeouts from traffic (500 ms instead) | +28 ms | +736 ms | +8 ms |

Resigning at the turn gains nothing while provers are spare. It stays, at three lines, because it saves one proof per shard, and
a draining node hands over all its shards at once. With 1 s and 3 s proofs, single runs gave +18 and +22 ms for a kill.
[Earlier figures](earlier-figures.md#latency-through-a-failure) has those from real machines.

## Mistakes

- Adopted blocks first got the new leader's start as their age, and the cap on the number of blocks seemed redundant beside the
  caps on age and weight. Five of 300 seeds then exceeded the bound of P6: each leader change renewed the age, and the backlog
  grew by another 14 blocks. A block now keeps the age of its header, and the cap is back.
- A replica move may drop the outgoing copy once the leader's oldest block was sealed under the new placement. An adopted block
  may have been submitted by the old leader under any placement, so it reports version 0.
- A block that provers refuse would be adopted by each new leader in turn. The resigning leader now publishes its hash, and
  claims end before it.
- A successor whose claims never arrived was offered the shard every 5 s. A failed succession now counts as a demotion.
