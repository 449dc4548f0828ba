# The audit's time is in its accounts

## Problem

`pollard audit` took [1.4 to 1.7 times as long](final-figures.md) as in release 4 (34da23f), and had never been profiled.

## Where the time went

On 40 million accounts and a million transfers, **8 of 10 seconds were the comparison of the served balances**, on one goroutine. An imported genesis adds a second export.
Release 5 added five limits and four counters, so a `client.Account` and a `state.Account` each have well over 100 bytes. Every stage copied them, although most accounts have only a balance and a code.

| Stage | ns for each account | Runs |
| --- | --- | --- |
| The replica reads a range and encodes it | 150 | Two at a time, while nothing is sent |
| The gateway decodes it and fills the columns | 70 | Beside the client |
| The client receives the columns | 38 | On one goroutine |
| It builds each `Account` | 34 | The same |
| It checks the sequence and the sums, and looks the asset's code up in a map | 27 | The same |
| It reads the replayed account, describes it and compares | 96 | The same |
| For an imported genesis instead: it parses five absent limits, and stores the account | 146 | The same |

The replay of blocks had not become slower. It takes 4 µs of CPU time for each transfer in blocks of 230: 43% execution and Merkle trees, 21% proofs and signatures, and 17% the log of facts. The download was hidden behind it, for all but 3% of its time.

## Changes

Every check stays. The quick test of a plain account can only accept, and any other account takes the former path.

- The receiving goroutine compares each served account, in all fields, with a plain one, and passes on 24 bytes. A second goroutine compares those with the state's short record.
- The SDK fills accounts in place, the codes of the assets are in an array, and absent limits are not parsed.
- The replica decodes a range in place, and the gateway takes a plain account straight from the answer's bytes. Any compact export gains from those.

Seconds, in three alternating runs. Each binary audited its own cluster, and all shared 10 or 12 cores of a busy Xeon. The ledgers have 64 shards and 30% across shards. Release 4 wrote them, with proofs of 100 iterations.

| Ledger | Release 4 | Before (46f99182) | After |
| --- | --- | --- | --- |
| 40 million accounts, 1 million transfers | 11.5; 10.2; 10.7 | 15.1; 13.9; 15.6 | **9.5; 8.9; 8.6** |
| 10 million imported accounts, 1 million transfers | 6.4; 6.1; 5.4 | 9.0; 7.9; 8.4 | **6.8; 5.7; 5.9** |
| 400,000 accounts, 2.5 million transfers in 13,000 blocks | 2.8; 2.7; 3.1 | 2.5; 2.7; 2.8 | 3.0; 2.9; 2.5 |

So it is a sixth faster than release 4 on the first ledger, and level with it on the others. The client's changes alone, with a single goroutine and against a cluster of release 4, took the first from 11.6 and 10.0 s to 9.5 and 9.1.
The second goroutine and the server's changes were not measured apart.

## What failed, and what remains

- **Comparing each batch on all cores** gained nothing: 10.3 s, against 9.3 to 11.0 for release 4. A batch takes a millisecond, the other cores woke late, and they first had to fetch the large structs. The comparison's CPU time rose from 96 to 141 ns.
- **Several exports at once** were not built. Each reserves a quarter of a node's memory for calls, and an audit must be able to run beside payments.
- An export still sends nothing while it reads its next window, and a replica still expands each range into whole accounts. Overlapping the windows would double the call's memory, or the scans of the later history.
- The locks of the log of facts are contended. Partitions for each shard would end that, but a hot shard's partitions would then need many passes.
- We guessed that the new checks of release 5 were the cause, and then that `ListRawBlocks` would limit a long chain. Neither shows in a profile on one machine. The 163,229 blocks that took 109 s on separate machines were not run again.

## Tests

`TestEachFieldOfAPlainAccountIsCompared` changes each field of a served account in turn. `TestAccountThatIsServedWithoutItsDetailsFails` serves each account as a plain one. `TestOnlyAnAccountWithABalanceAndACodeIsPlain` covers the gateway's quick path.
They guard the checks. No test asserts a time.
