# What separate machines showed

## Problem

On one machine the provers take all spare CPU, so neither the latency floor nor the nodes' own limit can be seen there.
[earlier-figures.md](earlier-figures.md) has the resulting figures. This entry has the wrong guesses on the way.

## 80 prover cores were too few

The plan was 256 blocks a second × 0.2 s × 4/3, so 68 cores.

| Prover cores | Proof p50 | Blocks per proof | Final p99 | Above the proof's p99 |
| --- | --- | --- | --- | --- |
| 80 | 336 ms | 1.1 | 930 ms | 445 ms |
| 128 | 326 ms | 1.0 | 661 ms | 222 ms |

At 336 ms the blocks keep 86 cores busy. Sizing has to start from the proof time under load.

An earlier rehearsal erred the other way: calibrated on a loaded machine, "200 ms" proofs took 116 ms. Calibration now takes the
fastest of many short samples, so load can no longer make proofs cheap.

## Where the 200 ms above the proof go

Histogram bucket bounds at 60,000/s, as p50 and p99: filling a block 250 ms, replication 5 and 12 ms (hidden behind the proof),
ordering 15 and 28 ms. The sum of the worst cases is 278 ms. The measured p99 lies below it because a transfer that waited a whole
block interval rarely also gets one of the slowest proofs. Only a shorter block interval would gain much.

## Accepted latency and reads

Accepted p99 was 8 ms on the first set of machines, and 13 to 27 ms on two later sets. Nodes of 8 cores instead of 4 gave 14 to
16 ms, at 0.7 to 1.4 busy cores, so CPU is not the limit. On the later sets the median itself was 3.4 to 7.2 ms, depending on which
machine ran the generator, and single nodes had up to 229 s of steal time. No change to the code was tried against this.

For reads, the first guess was the forwarding of shards that a node does not host. With 3 nodes, which host everything, balance p99
fell only from 50 to 42 ms, and receipt p99 from 32 to 20 ms. A node's profile under that load has no function of the read path above
10%. What remains to be tried: timing `ReadIndex` and the wait for the height apart, and moving receipt lookups off the shard's loop.

## Scaling

The first run at 1,100,000/s on 32 nodes dropped transfers without any fault, and four nodes collapsed outright. See overload.md.
Scaling from 4 to 32 nodes came out above linear, which flatters it: a 2-core node with 48 replicas spends much of its time on 192
fsyncs a second and on the tunnel, whatever the load.

## The comparison with TigerBeetle

Its 195,000/s in a burst of 10 s became 130,000 to 148,000/s over 70 s. The machine on which both could run had a busy host:
Pollard's proofs took 484 to 627 ms there against about 400 ms on a quiet one. The offered rate was chosen from the quiet machine's
result and was too high in the first three rounds, also after it was lowered to 300,000/s. The last 15 s or so of Pollard's first round
also overlapped with a second cluster that was started by mistake. In a fourth round Pollard ran first instead of right after
TigerBeetle, and held 300,000/s with a p99 of 2.0 s. Whether the order or the host made the difference is not known.

Three rounds of 73e1cfb, offered 400,000/s, gave 362,000 to 390,000/s with 2 to 9% refused, beside 117,000 to 137,000/s: ratios of 2.7 to 3.2. On a later day TigerBeetle made 156,000 to 207,000/s,
and the ratio fell to 1.7 to 2.2 with Pollard's rate about the same. The ratio follows TigerBeetle's spread between hosts and days more than any change of ours.
