# Assets, system accounts and totals

## Problem

A ledger had one currency. A wallet needs several, which must never mix; overflow accounts that exist before anything is diverted to them; and a trial balance of 40 million accounts within 2 s,
beside the peak. Earlier blocks must replay byte for byte, an account must stay at 16 bytes, and a plain transfer within 3%.

## Where an account's asset is

| Option | Result |
| --- | --- |
| A field of the account | The payer's shard does not know the payee's asset. A mismatch would show only when the credit arrives, and a credit cannot fail |
| A range of indexes for each asset | Chosen. The ID shows the asset, so the leader, the prover, the orderers and the audit each check a transfer without any state. The price is a fixed limit: 64 assets, and 2^24 accounts on a shard for all but the first |

[The plan](state-layout.md) put the system accounts into the last range, with a bit in the summary for each range in use. They are in the first one instead, and asset a has range a. Assets are numbered
in order of creation, so the ranges are a dense list, and the summary has only their count. A state without any has the root and the snapshot of format 4.

A block can add a range. The witness then has no earlier root of it to check, so the prover checks that the new range's array is empty. Otherwise a witness could bring accounts of its own.

## System accounts

The array of system accounts grows when a block first accesses one, so the activation does no work. `HasAccount` is false for them: every check that already refused an unknown account refuses them too,
and only the calls that should see them make an exception. The gateway names the field as well, and the transition returns an error, so a prover refuses a block whose leader let one through.

Each exception needs a test of its answer. `ListHolds` accepted an overflow account and always listed nothing, because the store skipped accounts without held money. The manual's recipe ran the command and did not check its output.

## Conservation

A header lists the account count, the money and the debt of each asset that its block changed, so a plain block grows by nothing. The orderers keep each shard's totals, and check for each asset that their change equals the
consumed credits less the sent ones. A new asset has a supply of 0, and a treasury account's debt issues it. Each shard's limit on that debt is (2^63 - 1) / shards, so no sum overflows.

The orderers do not check that a block's asset is in the configuration. A restore orders blocks again, and the location may have a block without the later settings that name its asset. The restore names such an asset
`lost-asset-N`, because the next `asset create` would otherwise take its number and inherit its accounts.

`asset_mismatch` is a rejection, which ends the ID: the assets of two IDs never change.

## Totals

| Option | Result |
| --- | --- |
| Sums for each code in the state | Every transfer between two codes would write two more leaves. Not built |
| The gateway sums an export | Sends every account over the network. Not built |
| Each replica scans its accounts | Chosen. It copies 2^18 balances of 24 bytes at a time, undoes the changes above the height from the history index, and adds the credits in flight |

So a total is the sum of what `GetAccounts` shows at that height, and an asset's totals sum to its supply at every height. System accounts have no code of their own: their money is in the row of code 0, and again in `systemBalance`.

`pollard totals` on 40 million accounts in 8 shards, on one machine with 32 cores (EPYC), in 6 runs. The peak is `scripts/benchmark checkout`, with 60,000 payments and 120,000 reads a second.

| Cluster | Seconds |
| --- | --- |
| Idle | 0.15 to 0.29 |
| At the peak | 0.40 to 0.48 |
| At the peak, for height 1 | 0.46 to 0.54 |

Meanwhile the p99 of finality was 590 to 609 ms, and nothing was refused. All accounts had short records. Long records, and heights that are hours old or cold, were not measured.

## Cost of a plain transfer

The machine was busy, so both versions were linked into one program, which alternates between them block by block on `BenchmarkBlock`'s traffic.
The figures are the median nanoseconds for a transfer, summed over execution, closing, sealing, verifying and applying, before and with the ranges, in three runs on 3 cores.

| Accounts, transfers in a block | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 625,000, 300 | 5,778 to 5,772 | 5,941 to 6,003 | 5,526 to 5,579 |
| 625,000, 1,500 | 4,822 to 4,837 | 4,587 to 4,625 | 4,330 to 4,132 |
| 6,250,000, 8,192 | 5,044 to 4,955 | 5,187 to 4,976 | 5,176 to 5,049 |

The worst is 1.0% slower. The gains are noise.

## Not built

- Evidence has account IDs, and so the asset's number, but not its code, which is in the configuration and under no header.
- An import fills only the genesis asset.
