# The national peak on separate machines

## The question

One machine carries an eighth of the target, and [simulated distances](regions.md) show the latency of three regions at a low rate. Neither can show what grows with the whole: **do the orderers, the provers and the links between
regions carry a million payments and 960,000 credits a second, beside two million reads, while a region is lost?** One machine has too few cores for the provers alone, which need about 120, and too little memory for a billion accounts.

## The smallest cluster that answers it

| Role | Machines in each of three regions | Why not fewer |
| --- | --- | --- |
| Nodes | 8 of 8 cores | Ten minutes write about 350 GB with the snapshots, and a machine has 32 GB. An eighth of the load takes 5.3 cores, so two regions need about 90 of these slower ones |
| Orderers | 2, 2 and 1 of 4 cores | With 2 cores their threads [waited for a core](where-the-time-goes.md#why-the-last-were-last) |
| Provers | 9 of 8 cores | 300 proofs a second of 0.4 s keep 120 cores busy, and two regions have 144 |
| Generators | 4 of 8 cores | Three million elements a second, each with its check |

That is 524 cores. The regions are 30, 60 and 70 ms apart.
