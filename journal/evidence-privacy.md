# Evidence that shows one account only

## Problem

A balance's evidence is meant for the account's owner, but it reused the prover's witness. Reading its bytes showed
four leaks:

1. A leaf held four accounts, so three other balances were in plain view.
2. Sibling hashes had no salt. A balance has perhaps 20 bits of entropy, so one account per leaf would not have helped.
3. The root of the hold tree was in it. With one open hold and a predictable ID, it confirms a guessed hold.
4. At height 0 it held the whole genesis, with the uniform opening balance of every account.

## Design

- A leaf is one account, its salt and 32 zero bytes. The salt is AES-128 of the shard and the index under the
  genesis's `salt_key`, so an account still takes 16 bytes in memory and on disk.
- The tree does not store its two lowest levels. The leader recomputes them from the four accounts of one cache
  line, with 7 hashes where it had 1, and its tree stays at 16 bytes per account.
- A witness holds only the accessed accounts, with two more siblings each. The prover then needs 3 hashes per account
  and root. With whole groups of four it would need 7, and the three roots of a block 21 hashes instead of 13.
- The witness holds the key and not the salts, because a prover could not check the salt that a leader supplied
  for a new account.
- The state root hashes the accounts root, the shard's dimensions and one inner hash of all else, the key included.
  That hides the holds without a salt for each. The chain ID has the same two levels.

Commit 5c5e3eb made the change; its parent has the unsalted tree.

## Options that were not built

| Option | Why not |
| --- | --- |
| Stored random salts | Twice the memory and snapshot size, and new accounts need agreed randomness. |
| Account hashes cut to 16 bytes, four to a leaf | 5 hashes instead of 7, but only 64 bits of collision resistance. |
| XOR each account with a keystream | No extra hash, but it binds nothing: an owner could claim another pad. |
| Encrypt each account under its own key | No extra hash per block, but it needs a second tree that commits to the keys, and is no standard commitment. |

## Cost

`go test ./internal/ledger/state -run '^$' -bench 'Block|TreeBuild' -benchtime 300ms -cpu 8`, alternately, three times
each, with the traffic and machine of [the state tree](state-tree.md). The load average was 71 to 99 on 32 threads.
Cells are the median (range) in ns per transfer.

| Accounts, weight | Seal before | Seal after | VerifyBlock before | VerifyBlock after | Witness bytes |
| --- | --- | --- | --- | --- | --- |
| 625,000, 300 | 3243 (3039–3300) | 3671 (3577–4327) | 2872 (2774–3079) | 3169 (3138–3499) | 614 to 646 |
| 625,000, 8,192 | 1403 (1378–1773) | 2910 (1695–2963) | 1580 (1530–2022) | 2426 (1578–2531) | 308 to 339 |
| 6,250,000, 300 | 3617 (2523–3635) | 3986 (3512–4656) | 3514 (2586–3624) | 3850 (3245–4226) | 827 to 860 |
| 6,250,000, 8,192 | 1554 (1534–2402) | 2432 (2136–3443) | 1816 (1766–2507) | 2301 (2054–2962) | 519 to 552 |

The load moved ApplyBody, which hashes no state, by up to 1.9 times between runs. Between runs with a similar
ApplyBody time, Seal costs 0.4 to 1.2 µs more, and VerifyBlock 0.2 to 0.7 µs. The hash counts predict 0.3 and 0.2 µs
without the salts.

| Whole tree, ms | Before | After |
| --- | --- | --- |
| `ComputeRoot`, 625,000 accounts | 15 (13–16) | 61 (60–64) |
| `ComputeRoot`, 6,250,000 | 141 (108–149) | 590 (523–618) |
| `NewBuilder`, 625,000 | 15 (13–17) | 11 (10–15) |
| `NewBuilder`, 6,250,000 | 130 (126–148) | 85 (84–92) |

A whole tree takes 2 hashes per account instead of 0.5, and four times the CPU: 64% of it in the hash kernel and 16%
in AES. `NewBuilder` and `ProveAccount`, for which requests wait, therefore use 8 goroutines. That helps only while
cores are free; a node that takes over many shards at once pays the whole factor. So do snapshots, and the check of
the genesis root when a replica without a snapshot opens.

## Payments

That left the payments. The sibling hashes of an operation, and the header's body hash, operations root, outbox root and
inbox hash, were hashes of payments alone. A caller may use counters as IDs, and then each of them confirms a guess. The
header also had the shard's total money: on a quiet shard, two consecutive receipts gave another payment's exact amount.

| Option | Outcome |
| --- | --- |
| Refuse predictable IDs | Not decidable: a hash of an order number looks random. |
| Salt each of the four fields | The orderers and the payee's shard recompute two of them, so each of a block's 63 segments would carry a salt. It leaves the total money. |
| A salt in the body, one derived from it for each operation, and a header hash of two levels | Built. |

Evidence now has the state root, the operations root and one hash of the whole header, which the salted body hash makes
unguessable. A header keeps its size, and its version byte selects the hash. A body grows by 16 bytes.

`go test ./internal/ledger/state -run '^$' -bench 'Block/accounts=625000$' -cpu 4`, alternately, at a load average of about 50,
in ns per transfer. The noise is larger than the added work, one AES block per operation. The operations root of 300
transfers, timed alone, took 195, 191 and 185 ns per transfer before, and 253, 191 and 190 ns after.

| Weight | Seal before | Seal after | VerifyBlock before | VerifyBlock after |
| --- | --- | --- | --- | --- |
| 300 | 3606, 2996, 3766 | 3840, 3724, 4107 | 3209, 2681, 3448 | 3663, 3362, 3706 |
| 8,192 | 2945, 1623, 2423 | 2075, 2769, 1869 | 2199, 1551, 2259 | 1686, 2469, 1675 |

## Splits

A leaf was a whole operation, so a split's evidence listed every payee and amount: with payroll paid in splits, one salary's
receipt showed 63 others. The tests above had looked only for other operations' data, never inside the one that was proven.

| Option | Outcome |
| --- | --- |
| Prove the credit in the payee's shard | A credit within one shard is in no inbox, and a rejected split has none. |
| One leaf of the operations tree for each credit | In a block with one split, the leaf count is the number of payees, and the position is the payee's row in the payroll. |
| Hash a list of 64 salted commitments, padded | Hides both, but a split of two pays for 64, and its evidence grows by 2 KB. |
| A subtree of fixed depth under the operation's leaf | Built. An absent subtree is one pseudorandom hash, and pairs are sorted, so a path is 7 hashes without a position. |

Nothing is stored: each salt and padding hash derives from the operation's salt, which only the payer's evidence has. A plain
transfer has the same leaf as before. The root takes 16 more SHA-256 calls for a split of 2 credits and 192 more for one of 64, on the
leader and the prover, and no more allocations. Those are counts; `go test ./internal/ledger/block -run '^$' -bench OperationsRoot` has
not been timed on a quiet machine.

A request that names no recipient could return the whole split as before, which keeps the leak in every existing program, or
a view without credits, which is silently a useless receipt. It is refused instead, and only if there are several payees.

The same reading of everything else that one party gets:

| Where | Found | Now |
| --- | --- | --- |
| A refund's evidence | What the payment had paid, which for a `refunder` is the split's total, and the earlier refunds | Not in a format 3 leaf. The body hash still covers them, so this needs no further hash |
| A hold's, capture's or void's | The hold's slot, which tells how many holds the shard has had open | The same |
| A linked operation's | Its position in the group and the group's size | Only whether a next one follows |
| A capture whose one credit goes to a third account | The hold's payee | Counts as several payees. The first version took that account for a payee with a view, and panicked in its test |
| `GetTransfers` | A merchant's token without `read` got all credits of any split whose ID it knew | A key outside the token's payers is refused |
| Statements, balance evidence | Nothing | |
| The feed | Whole operations, also with an account filter | Kept: it needs `read`, which covers all accounts |

## What still leaks

A Merkle path shows the size of its tree, and two paths show whether a sibling subtree is unchanged. Hiding the latter
means rehashing every account in every block, or a zero-knowledge proof. Blocks that were ordered without a salt keep their
hashes. One key serves the whole chain and cannot be replaced: whoever has it can again test guesses against the sibling
hashes of evidence.
