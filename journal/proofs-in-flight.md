# Proofs that outlive their node and their prover

## Problem

A job belonged to one node and one prover. When the node failed, its blocks were proven again: +2,200 ms with 1 s proofs. When the prover
failed, a duplicate started from zero: +1,050 ms. Both grow with the proof time.

## Resuming

The input of the delay function included the prover's key, so that one prover could not sign another's work. That protected nothing:
provers are not paid, and the signature, not the work, says that the blocks are right. Format 3 omits the key.

The certificate needs the start value of every segment of 2,048 squarings, so the state is a log of 128 bytes a segment, and a head of 264
bytes. Reports carry the log's increments: 12 kB for a 0.2 s proof and 190 kB for 3 s. Segments four times as long would cut that to a quarter,
but would save a little of each proof's set-up work, and the cost must not fall. A test resumes after every step and checks that the
steps add up and the proof is byte for byte the same.

Values are not checked on the way. A wrong one gives an invalid proof, and the job restarts from zero. The first version then avoided the
prover that had finished the job, which was innocent, and the only one left in that test. A resumed job now blames nobody.

The adaptive silence detector of the nodes was not used: reports flow only while a prover has jobs, and a false alarm costs 50 ms of one worker.

### Measured

One 32-core virtual machine, 5 provers of 5 workers, 940 transfers/s and 625,000 accounts a shard, Zipf payees, 1.0 to 1.1 blocks per proof.
73e1cfb and the new code alternated, three runs each. Every run killed, paused and throttled (90 ms of every 100) the busiest prover twice, for
2 s. The figure is the p99 of the worst second less the median second before the first fault, as the range of six faults in ms. Nothing was
refused, dropped or wrong.

| Proof time, shards | Real proof p50 | Version | Killed | Paused | Ten times slower |
| --- | --- | --- | --- | --- | --- |
| 0.2 s, 8 | 0.27–0.33 s | Before | 53 to 245 | 148 to 365 | 124 to 417 |
| | | After | -5 to 41 | 80 to 154 | 57 to 101 |
| 1 s, 2 | 1.3–1.6 s | Before | 761 to 1,338 | 960 to 1,469 | 628 to 1,568 |
| | | After | -1 to 241 | -25 to 432 | -36 to 375 |
| 3 s, 1 | 4.0–4.7 s | Before | 2,687 to 5,218 | 1,184 to 2,576 | 1,274 to 2,363 |
| | | After | -528 to 733 | -356 to 987 | -373 to 868 |

**The goal of 300 ms is met at 0.2 s, missed in 2 of 18 faults at 1 s, and not shown at 3 s.** The host's speed drifts by about 10% within a run, which is
400 to 500 ms of the longest proofs, as the negative figures show. The runs had no fault-free control that would separate it from the faults. A measure
without that drift is `pollard_dispatcher_wait_seconds`, the time for which no prover's work on a block counted. At 3 s it stayed below 256 ms for
all 687 proofs, where 73e1cfb had 46 of 666 above that and 3 above 4 s. It does not include the time on a throttled prover.

On separate machines with 1 s proofs, before jobs were ranked and moved, one fault of each kind cost 48, 108 and 73 ms. In simulated time every
fault stays below 300 ms at all three proof times.

## Who owns a job

| Option | Why not |
| --- | --- |
| The node that asked last owns it | A deposed leader that still reaches the provers would take it back with each poll |
| Provers learn from the chain what is ordered or excluded | They have no connection to the orderers, and would need one each |
| Nodes hold leases, renewed by the polls that they send anyway (chosen) | |

One rule then covers a dead node, a released shard and a lost cancellation: a job without a lease runs on until another block waits for its
worker. Results are kept by count, 64 a shard, since the backlog has at most 49 blocks. No message about ordering is needed.

A new leader waits for all provers' answers before it starts any adopted block again. In a zone's loss a third never answers, so once half
have answered the others get the same time again, plus 25 to 50 ms.

## Prefixes only

If a proof covers blocks 5 to 7 and only 5 and 6 are adopted, the orderers accept those two. Accepting any sub-range looked as simple,
but one proof could then order 8,192 operations in each of several submissions, above its capacity. So a submission starts at the proof's
first block. The price is a second proof in the rare case that block 5 was ordered under another grouping.

## Losing both

A zone's loss takes a third of its leaders' jobs with their provers, and with them both copies of the intermediate values.

| Option | Cost |
| --- | --- |
| Use only provers of other zones | Provers have no zone, and across regions every block would wait for two more round trips |
| Copy the values to both other replicas | With 3 s proofs, 380 kB a block, against an estimated 25 kB for its body's two copies |
| Copy them to one replica, and let the new leader fetch them | Megabytes on the connection that the failover needs for bodies |
| Copy them to the replica that would lead next (chosen) | Half the traffic of the second. If another replica wins, those jobs start again |

`TestLeaderChangeRepeatsNoWork` counts the provers' steps through a killed, cut off and released leader, at 0.2, 1 and 3 s: none is repeated.
In a run on separate machines in which new leaders continued 224 jobs, provers completed 19,283 proofs and nodes used 19,271.
