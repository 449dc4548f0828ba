# Limit profiles: rules that each shard adopts, and their cost

A wallet gives each KYC tier a maximum balance and daily and monthly limits. Storing those in each account would leave a new account unlimited until a second call, and make a
change of one tier 40 million operations. So an account has a code, and the chain's configuration has the profiles and the UTC offset.

## Adoption

A leader that sees other rules than its state's closes its open block, and starts the next with the whole new version. It does so without a request, too. The state root has the
rules' hash and every witness their bytes, which bounds them to 512 profiles. Orderers compare a header's rules with the chain's if the version is the newest. They keep no
earlier version, so for one of those they trust the leader, as they trust it to adopt a version at all.

`SetLimitProfile` returns once every shard has ordered the rules. Returning at the configuration's height would be faster, but a leader that lags could then accept a payment above the new limit.
So a change costs one proof for each shard, and nothing for each account. With 40 million accounts, and a whole cluster with 2 prover workers on 3 cores, five calls of `pollard profile set` took:

| Shards | Seconds |
| --- | --- |
| 8, as in the benchmark | 1.31; 1.51; 1.46; 1.41; 1.30 |
| 64 | 8.68; 9.37; 10.12; 9.90; 9.01 |

The goal is 2 s. The second row **misses it**: two workers ordered 6.4 blocks a second. I did not measure 64 shards with the workers that their load would need.

## Counters

A counter has a sum and its period: the last day and the offset. Its end alone would not give `GetAccounts` the day's name after a change of the offset. A debit counter gets a serial
number from the shard's summary only when a hold counts against it, so most accounts store none. A hold stores the two numbers and no amounts, since its amount never changes.

A debit that is ordered after midnight at first counted against both days, but only against the earlier month. [That gap is closed](monthly-limit-across-months.md).

## Cost

These are the phases of `BenchmarkBlock` with 625,000 accounts for each shard and weight 1,500, with the leader's prefetching added. As [before](state-layout.md), all versions were linked into one program
that alternates between them, block by block. Each figure is the median block's nanoseconds for a transfer, in three runs on 3 shared cores. `BenchmarkProfiles` has the same accounts.

| Plain transfers | Before | After | Change |
| --- | --- | --- | --- |
| Codes, causes and counters (a44e85a) | 3,843; 4,183; 4,336 | 3,887; 4,254; 4,465 | +1.1%; +1.7%; +3.0% |
| Profiles and diversions (eabba1d) | 3,756; 4,031; 4,165 | 3,795; 4,104; 4,196 | +1.0%; +1.8%; +0.7% |
| The changes below (30128b4) | 3,795; 4,104; 4,196 | 3,803; 4,024; 4,079 | +0.2%; -1.9%; -2.8% |

Together that is +2.4%, +1.5% and +0.8%, within the goal of 3%.

| Both accounts have all five limits | Nanoseconds | Times a plain transfer |
| --- | --- | --- |
| All four sums, at eabba1d | 7,931; 8,693; 8,882 | 2.09; 2.12; 2.12 |
| All four sums, at 30128b4 | 5,462; 6,114; 6,283 | 1.44; 1.52; 1.54 |
| Mostly dormant before the payment, at 30128b4 | 5,338; 5,654; 6,029 | 1.40; 1.41; 1.48 |

Encoding in one loop then took 0 to 5% more off, and gave 1.43; 1.48; 1.51; 1.51; 1.58; 1.59 in six runs. The ratio rises with the load of the machine's other cores.
So **the goal of 1.5 is met only in the two quietest runs.** A decoder without branches, on 8 bytes at a time, was 3 to 4% slower in all. The earlier steps, from single runs:

| Step | Ratio |
| --- | --- |
| Prefetch the long record after its marker, and the neighbours' cached hashes | 1.75 |
| Pad a long record's message to 64 bytes, and hash 16 at once with the tree's kernel. This changed the roots of format 5, which no release has | 1.62 |
| Decode and encode the words in one pass | 1.58 |
| Pass limits by pointer, and overwrite a long record in place | 1.45 |

A dormant account with a code keeps its 16 bytes. An account with a sum has a long record until that is cleared, also after its period has ended.
