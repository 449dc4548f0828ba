# Block format 5: tagged fields and long records

## Problem

The [wallet rules](wallet-model.md) need an account code, 16 freeze causes, five limits, four counters, holds that remember what they counted, escrows, profiles and up to 64 assets.
None had room. An account record had no spare bit, and an extension and a hold each filled their leaf. A new field of an operation needed its own lines in the encoder, the decoder, the
validation, the request identity, the credit and the evidence.

The constraints: earlier blocks replay byte for byte; the activation does no work that grows with the accounts; a dormant account with a code stays at 16 bytes; a plain transfer stays within 3%;
and a payment between two accounts with full profiles should cost at most 1.5 times a plain one.

## Fields of operations and credits

| Option | Result |
| --- | --- |
| All optional fields become tags in format 5 | Not built. A hold would shrink by about 25 bytes. But records, evidence and forwards are decoded without their block, so each would need the format, and one operation would have two encodings |
| A count byte after every operation | Not built. One byte more for each transfer, and the same need for the format |
| **A flag in an unused bit, and tags only for new fields** | A plain transfer does not grow, and an operation has one encoding in every format |

One table in `block/fields.go` gives each field's tag, limit, kinds and audience. Its struct says whether it is part of the request. Credits use the same table, and carry the fields that a payee may see.
No field has that audience yet, so a test changes one row to run that path. The table uses reflection, but only for an operation that has a tagged field. The decoder also refuses empty details now, which no release wrote.

## Records

| Option | Activation | Merkle paths for a limited account | Result |
| --- | --- | --- | --- |
| Widen every record | Rewrites the state | 1 | Not built: dormant accounts grow |
| More arrays like the extensions, for limits, counters and holds | None | 2 or 3 | The existing extensions show its cost: 2 paths double a payment, below |
| One array of records that span several leaves | None | 2 | Not built, for the same reason. Its size would also be fixed again |
| **The hash of a record of variable size, in the unused half of the account's leaf** | None | 1 | Built |

An account's leaf had 16 bytes of record, 16 of salt and 32 zeros. With a *long record*, the first 16 are a marker and the last 32 its hash. A long record is a bitmap and the varints of the words that are not zero,
so a new word changes no stored hash. Every hold of format 5 has one too, and so does the summary if it has a word that is not zero.

- **The activation is no event.** A state of format 4 is a state of format 5, with the same root and the same snapshot. An account leaves its extension with its first write, in an ordinary proven block. The abandoned extension stays
  in memory and in the root, at 48 bytes: removing it would need a free list in the state, for a set that no longer grows. A genesis still uses extensions, because the audit rebuilds it from the accounts.
- **A long record's position is in no root,** so memory needs no consensus. Slots are in size classes of 16 bytes, without pointers. An account that fits its short record again frees its slot, which an extension never did.
  A snapshot lists long records in the order of their accounts, so all replicas write the same bytes.
- **A leader keeps each long record's hash,** at 32 bytes. Its tree stores no level below groups of four leaves, so it would otherwise copy and hash three neighbours for each access.
- The history index and the answers between nodes use the same encoding from format 5 on.

A mistake: a hold's marker leaves 32 bytes of its fixed record unused, and the first witness decoder ignored them. It could not change a result, but the test that flips every byte of a witness found it. They must now be zero.

## Measurements

All ran on 3 cores of a 32-thread virtual machine, which other work kept at a load average of 30 to 90. A figure is the sum of execute, close, seal, verify and apply, in ns per transfer.

### A plain transfer

`BenchmarkBlock`, before the tagged fields (a155624) and with both changes. The first three rows ran the two binaries alternately, and the next two at the same time on different cores.

| Accounts per shard, weight | Before | After |
| --- | --- | --- |
| 625,000, 1,500, a draft | 4,729; 5,013; 4,733 | 4,602; 4,427; 4,635 |
| 625,000, 1,500 | 4,712; 4,603; 5,259; 5,001 | 4,858; 4,574; 5,016; 4,710 |
| 6,250,000, 8,192 | 5,278; 5,139; 5,386 | 4,882; 5,838; 5,753 |
| 6,250,000, 8,192, at the same time | 4,657; 5,153; 4,843; 5,660 | 4,857; 5,388; 4,786; 5,314 |
| 625,000, 300, at the same time | 5,463; 4,773; 5,755; 5,740 | 5,791; 4,849; 5,413; 5,179 |

Pairs differ by -12% to +14%, so these cannot show 3%. I therefore linked both versions of the packages into one program with the same traffic, which alternates between them block by block and takes the median block:

| Accounts per shard, weight | Before | After | Change |
| --- | --- | --- | --- |
| 625,000, 300 | 5,459; 4,600; 5,088 | 5,492; 4,602; 5,111 | +0.6%; 0.0%; +0.4% |
| 625,000, 1,500 | 3,860; 4,164; 4,954 | 3,850; 4,190; 4,969 | -0.3%; +0.6%; +0.3% |
| 6,250,000, 8,192 | 5,307; 4,876; 4,945 | 5,291; 4,772; 4,930 | -0.3%; -2.1%; -0.3% |

No phase of any of these runs rose by more than 2.3%. The witness has the same size.

### Accounts with limits

`BenchmarkLimitedAccounts`, with 625,000 accounts per shard and weight 1,500, where a plain transfer took about 4,800 and 496 bytes of witness. The first run of each cell is of a draft.

| Accounts with a daily limit | Extensions | Long records |
| --- | --- | --- |
| 1% | 5,000; 4,910; 5,118; 5,154 | 4,577; 4,682; 4,446; 4,807 |
| All | 9,759; 9,132; 10,140; 10,264 | 7,992; 8,333; 8,539; 7,710 |
| All: witness bytes | 1,056 | 530 |

So a payment between two limited accounts costs about 1.7 times a plain one, down from 2.1, and **misses the goal of 1.5**. I had guessed 1.25, by counting hashes and not cache misses. In a profile, the largest new costs are
loading the record after its marker, the neighbours' cached hashes, and SHA-256. The first two are not prefetched yet, and execute and apply are no faster than with extensions. Prefetching needs no change of format. Further counters add bytes to the record, and no path.
[Limit profiles](limit-profiles.md#cost) has the later prefetching, and a padding of the hashed message that did change the format.

One shard of 6,250,000 accounts, three runs, in ms:

| | All short | All with extensions | All long |
| --- | --- | --- | --- |
| Bytes for an account in memory; in a snapshot | 16; 16 | 64; 64 | 48; 33 |
| `NewBuilder` | 491; 237; 239 | 862; 500; 469 | 706; 645; 751 |
| `WriteTo` | 18; 16; 16 | 76; 66; 70 | 178; 141; 143 |
| `ReadState` | 251; 40; 281 | 142; 112; 127 | 529; 511; 509 |
| Reading every account | 68; 63; 64 | 310; 275; 283 | 215; 202; 185 |

Long records make a start slower, and a failover without a warm successor. `ReadState` first took 546 to 1,232 ms, because it grew each size class step by step; it now counts the records first.

## Where the rest goes

This was the plan before any of it had code. [Assets](assets.md), [labels](transfer-labels.md), [profiles](limit-profiles.md), [diversions](diversions.md) and [linked groups](linked-groups.md) say what was built of theirs, and where it differs. Each item is absent while it is zero, so adding it changes no stored block, root or snapshot.

| What | Where |
| --- | --- |
| Code and freeze causes 1 to 15 of an account without counters | A third form of the 16-byte record. First word: cause 0 in bit 63, 0 in bit 62, and the balance below it. Second word: treasury in bit 63, 1 in bit 62, 0 in bit 61, then 16 bits of code, 15 of causes and 30 of held amount. More would be held than the balance, so no short record equals it, and both markers have bit 61. A balance from 2^62 or holds from 2^30 need a long record. The history index stores the two words as they are |
| The same in a long record | `freezeCausesWord`, and a new word for the code |
| An account's own limits | Four new words, each with a bit in `flagsWord` that says it is set |
| Counters | A sum and an end for each, like `dailyDebitSumWord` and `dailyDebitEndWord`. The end is in minutes, so any UTC offset fits. `Account.DebitDay` then becomes that end. The two debit counters also get a serial number |
| The source of serial numbers | A summary word that only grows. The model counts them for each account, but then an account could never drop its ended counters and become short again |
| What a hold counted; its code and external ID | New hold words: a serial number and an amount for the day and for the month, the code, and a digest like that of the reference |
| An escrow | A long record in the hold array of the coordinator, under the remote member's key, with the deadline as its expiry. New words have the group's key, the request's hash and what was counted. The slot claim and the expiry queue then serve it as they are |
| A credit's group, hash, deadline and counted amounts, and the mark of a forced credit | Tagged fields. The group's must not be in a payee's evidence or in a payout, so they need a fourth audience |
| An escrow's ending; a payment's diverted, released and returned amounts | The ID index, like refund totals: the leader supplies them as tagged fields, and the audit checks them. The ending is an operation under the member's key |
| Profiles and the UTC offset | Body section 2 has a whole new version, and header section 2 its number and hash, which the orderers compare with the chain's. Summary words keep the number, size and hash. The bytes end each snapshot and witness, so a prover needs no proof of absence. That needs a limit of a few hundred profiles |
| An asset's accounts | Asset 0 keeps the indexes below 2^30, to which `MaxAccountCount` falls. Asset a has 2^24 from 2^30 + (a - 1) × 2^24, in an array and a tree of its own. A summary word has a bit for each asset in use. Their counts, generations and roots form one hash, which follows the extensions' root in the state root's preimage and ends an account's path. Their totals are private, and their sections end the snapshot and the witness |
| Overflow and escrow accounts | The last range of 2^24, which no asset has: 2a and 2a + 1 from its start, in generation 0. They exist without a creation, so a credit to them cannot fail. One more array has all 128 |
| Assets in a header | Header section 1 lists, for each asset above 0 that the block changed, its count, money and debt. The existing fields stay those of asset 0. Closures are indexes, and so already name their asset. A header of format 5 ends with its number of sections, which is 0 today |
| Totals by code | Nowhere. Stored totals would add a leaf to every transfer between two codes. `GetTotals` scans the accounts as an export does. At the rates above, 40 million take 0.4 to 1.4 s of one core at the tip, which the shards divide. An old height also costs the changes since, and can get a derived index if that is too slow |

With all of these, an account has 22 words and an escrow about 20, within the 255 bytes of a long record. Three limits need a look then: `query.MaxRangeAccounts` assumes 80 bytes for an account,
`block.MaxOperationBytes` assumes references of 128 bytes, and a leader must close a block of format 4 before it consumes a credit whose tagged fields change execution.
