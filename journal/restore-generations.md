# A restore must not reuse a name

## Problem

Back up, create account X (ID 101) and pay it. Restore, create Y, and resend the payment as the manual said: Y had ID 101 and got the money. An ID was the
account's array index, and a restore shortens the array. Page tokens, heights and epochs had the same fault: each is a counter that a restore turns back.

## Options for account IDs

| Option | Why not, or why |
| --- | --- |
| Skip a range of indexes at each restore | The array and its Merkle tree are dense, and the number of lost accounts is unknown. A gap of a million per shard costs 1 GB per copy at 64 shards, per restore, and still guarantees nothing |
| Random or time-based IDs | Needs a map from ID to index on every payment, in every prover's witness, and at the orderers, which check payees from one count per shard |
| The generation in each account's leaf | A leaf's 32 bytes are full, and accounts that were never restored would pay for it |
| A table of ranges in the chain's configuration only | The provers would accept any generation for an index, and the evidence of Y's balance would verify for X's ID |
| **A table of ranges in the state, and the generation in the ID's upper bits** | Chosen. The index is a mask. The table is empty until a restored shard creates an account, and is encoded only then, so all earlier roots stay valid |

The first design added the generation to the block's body and header. That was unnecessary: a lost epoch must not be reused either, so the generation has to be
part of the epoch, and every body already names its epoch. Blocks, headers and proofs kept their format.

The mask has a cost: `Index() < AccountCount` used to mean "exists", and now accepts an alias. Every such check became `HasAccount`, and the state transition
refuses an alias in any case. One test sends a lost ID through every kind of request.

## Who issues generations

A conditional write of the next manifest, so two restores of one backup differ. A copy of a location cannot know what the original has issued since. A manifest
therefore records where it was written, and a restore from anywhere else asks for a number. A random generation would need no question, but 1,024 shards leave
12 bits, which gives two restores a collision chance of 1 in 4,000.

The first version took the next number, and left two independent locations to the operator. An acceptance check then backed one cluster up to two directories,
as dated backups do, and both restores got generation 1. So did one backup that was unpacked twice to the same path. Nothing can tell either case from a first restore.

| Option | Result |
| --- | --- |
| Always require `--generation` | Breaks the documented command, and an operator types 1 both times |
| The day or hour as the generation | The likeliest case, a second attempt from another backup, falls in the same hour |
| The chain gives each location a range | Daily locations use the numbers up, and a backup that is unpacked twice still collides |
| **A random step, within a limit that follows the shard count** | Chosen. One location stays exact. Two collide with a chance of 1 in 2,000 at 64 shards, and 1 in 125 at 1,024, instead of always |

The step is at most a 32nd of the remaining numbers, so each restore raises that chance by about 1.6% of itself.

## Heights

Skipping heights would have made them unique, but evidence, the feed and the audit all rely on consecutive ones. A read can instead state the generation in which
it learned a height, and fails only if that height is above the fork. Page tokens do so by themselves. Feed cursors already had a chain hash.

## A test that drew without its seed

`TestGenerationsLastForManyRestoresAndDifferAfterAForgottenOne` failed once in CI, with two equal generations among seven. It seeded `crypto/rand`, but the draw used `math/rand/v2`, which no test can seed. Seven draws from 2,048 values
collide in 1% of the runs. The draw now uses `crypto/rand`, like the attempt's ID, so both tests that seed it are deterministic. Their assertions are unchanged.
