# The state tree: leaf size and hashing

The figures here precede [salted leaves](evidence-privacy.md), which added two levels below the four accounts of a leaf.

## Problem

A block's state root is computed three times: the new root by the leader, and the old and new roots by the
prover. A block of weight 300 touches about 460 of a shard's 156,250 leaves. Their paths merge only in the top 9
of 18 levels, so each root costs about 19 hashes per transfer. The first profile of `BenchmarkBlock` agreed: 49% of
the samples were in the hash kernel, and 12% in `memmove`, where cache misses land.

## Structure

- Every tree has depth 30 and zero leaves past its end. A depth that follows the leaf count would save about 12
  hashes per root, but a block that creates accounts could then change the depth between its two roots. With a
  fixed depth, appending is an ordinary update, and one routine serves the leader and the prover.
- The siblings of a multiproof are exactly the nodes that the update does not change. So one pass over the tree
  updates it and collects the witness.
- Free hold slots form a stack inside the hold tree, with its top in the state root. "Lowest free slot" was
  rejected without building it: a prover could check it only by seeing every lower slot.
- The height of the last consumed inbox segment is in the state root, so a prover refuses a repeated or reordered
  segment. It cannot refuse a skipped or invented one whose inbox hash is consistent with the body, because it has
  no authenticated view of the chain. The orderers' inbox hash check refuses those, and the audit checks again.
  A witness also cannot show that a hold is absent, so a false `hold_not_open` is caught only by replicas and the
  audit. It moves no money.

## Measurements

`go test ./internal/ledger/state -run '^$' -bench Block -benchtime 300ms -cpu 4`, on a 32-thread AMD EPYC (Zen 5) virtual
machine that other work kept at a load average near 30. The variants ran alternately, three times each. Cells
are ns per transfer: median (range). Accounts are uniformly random, the worst case for a tree; 30% of the transfers
are cross-shard, and the cost of consuming as many credits is included. Under that load, differences below about
15% are noise.

### 625,000 accounts, weight 300

| Variant | Execute | Seal | VerifyBlock | ApplyBody | Witness bytes |
| --- | --- | --- | --- | --- | --- |
| 64-byte leaves, `crypto/sha256` | 1043 (901–1073) | 5399 (5164–5858) | 7527 (7039–8131) | 530 (521–532) | 614 |
| 128-byte leaves, inner nodes batched | 1076 (1041–1099) | 3775 (3757–3927) | 4293 (4180–4365) | 560 (544–589) | 677 |
| 256-byte leaves, inner nodes batched | 1047 (1031–1140) | 3905 (3678–3976) | 4609 (4331–4708) | 568 (563–594) | 868 |
| 64-byte leaves, all batched | 905 (866–1046) | 3274 (3142–3633) | 3660 (3286–3869) | 465 (449–535) | 614 |
| + AVX-512 kernel | 910 (732–981) | 2665 (2530–2933) | 2516 (2388–2735) | 469 (413–485) | 614 |
| + prefetch of tree nodes | 1008 (952–1067) | 3053 (2767–3277) | 3130 (2849–3332) | 504 (498–543) | 614 |
| + huge pages | 776 (720–800) | 3242 (2756–3297) | 3242 (2700–3243) | 486 (445–511) | 614 |

### 625,000 accounts, weight 8,192

| Variant | Execute | Seal | VerifyBlock | ApplyBody | Witness bytes |
| --- | --- | --- | --- | --- | --- |
| 64-byte leaves, `crypto/sha256` | 505 (464–563) | 3151 (2879–3414) | 4475 (4395–4756) | 440 (316–445) | 308 |
| 128-byte leaves, inner nodes batched | 622 (578–651) | 1950 (1784–1989) | 2763 (2511–2775) | 471 (428–560) | 364 |
| 256-byte leaves, inner nodes batched | 602 (423–721) | 1774 (1579–2190) | 2496 (2267–2958) | 450 (338–563) | 515 |
| 64-byte leaves, all batched | 516 (477–562) | 1939 (1818–2044) | 2369 (2252–2418) | 460 (349–463) | 308 |
| + AVX-512 kernel | 491 (447–543) | 1525 (1264–1674) | 1745 (1465–1810) | 381 (366–443) | 308 |
| + prefetch of tree nodes | 619 (525–631) | 1684 (1610–1713) | 1916 (1804–2049) | 450 (382–582) | 308 |
| + huge pages | 478 (450–497) | 1567 (1488–1790) | 1772 (1710–2015) | 425 (382–484) | 308 |

### 6,250,000 accounts, weight 300

| Variant | Execute | Seal | VerifyBlock | ApplyBody | Witness bytes |
| --- | --- | --- | --- | --- | --- |
| 64-byte leaves, `crypto/sha256` | 1182 (1129–1293) | 6846 (6209–7313) | 10181 (9059–10672) | 739 (728–774) | 825 |
| 128-byte leaves, inner nodes batched | 1040 (769–1210) | 3712 (2979–3892) | 4396 (3979–4510) | 690 (456–734) | 891 |
| 256-byte leaves, inner nodes batched | 1140 (802–1247) | 3736 (3159–4246) | 4553 (4122–5153) | 690 (502–781) | 1083 |
| 64-byte leaves, all batched | 1220 (1170–1286) | 4112 (3997–4555) | 4250 (4163–4771) | 751 (653–758) | 827 |
| + AVX-512 kernel | 1179 (1127–1243) | 3431 (3152–3704) | 3130 (2741–3488) | 680 (649–693) | 827 |
| + prefetch of tree nodes | 1229 (1204–1271) | 3302 (3240–3516) | 3524 (3502–3565) | 699 (680–724) | 827 |
| + huge pages | 795 (776–964) | 2727 (2551–3106) | 3240 (2745–3388) | 525 (508–719) | 827 |

### 6,250,000 accounts, weight 8,192

| Variant | Execute | Seal | VerifyBlock | ApplyBody | Witness bytes |
| --- | --- | --- | --- | --- | --- |
| 64-byte leaves, `crypto/sha256` | 846 (737–1050) | 4385 (4307–4898) | 6679 (6668–6948) | 662 (648–1169) | 520 |
| 128-byte leaves, inner nodes batched | 849 (835–1013) | 2723 (2689–3025) | 3546 (3451–3778) | 723 (622–817) | 582 |
| 256-byte leaves, inner nodes batched | 838 (836–982) | 2640 (2567–2790) | 3429 (3318–3712) | 701 (664–728) | 769 |
| 64-byte leaves, all batched | 874 (502–890) | 2983 (2035–3112) | 3350 (2732–3565) | 575 (375–619) | 519 |
| + AVX-512 kernel | 893 (871–921) | 2288 (2199–2511) | 2195 (2178–2513) | 721 (705–801) | 519 |
| + prefetch of tree nodes | 888 (857–950) | 2259 (2255–2470) | 2483 (2413–2734) | 615 (516–652) | 519 |
| + huge pages | 716 (696–742) | 2180 (2145–2253) | 2505 (2386–2751) | 603 (568–610) | 519 |

Commit f73ca06 has the selectable leaf size and plain hashing; commit 9c44c97 has the prefetch of tree nodes.

## Decisions

- **Batched hashing**, one call per level: VerifyBlock takes half the time or less, and Seal 32% to 40% less.
- **64-byte leaves** (four accounts). Larger leaves remove levels but hash as many bytes, so their times are about
  the same, while the witness grows by 8% to 18% (128 bytes) or 31% to 67% (256 bytes). They would halve or quarter
  the leader's tree of 16 bytes per account, which is not a constraint.
- **The AVX-512 kernel on Zen 5.** gohashtree prefers SHA-NI wherever it exists. One run of each, in ns per hash:

  | Batch | `crypto/sha256` | SHA-NI kernel | AVX-512 kernel |
  | --- | --- | --- | --- |
  | 1 | 183 | 109 | 486 |
  | 15 | | 76 | 215 |
  | 16 | | 63 | 37 |
  | 1,024 | | 62 | 33 |

  Its remainder loop is slow, so `HashPairs` pads a batch to a multiple of 16, and hashes up to three pairs with
  `crypto/sha256`. By itself the change took 26% to 34% off VerifyBlock and 17% to 23% off Seal. The two later
  variants, whose VerifyBlock is the same code, gained only 11% to 26%, so the true figure is probably near 20%. The
  library has no setting for its kernel, so the choice was first made through `go:linkname`. It is now made by hiding
  SHA-NI from `cpuid` in a package that is initialized before the library, which needs no access to its variables.
- **Huge pages** (`madvise`) for the account array and the lower levels: Execute, which is mostly two cache misses,
  takes 19% to 35% less.
- **No prefetch of tree nodes.** The guess was that loading each node before storing to it would overlap more
  misses. Seal's median moved by -4% to +15%, so it was removed. The last row of each table still includes it.

## A wrong measurement

The first series showed full blocks sealing more slowly on 625,000 accounts than on ten times as many. The
benchmark rotates over 40 builders to keep caches cold, and a short run never got past each builder's first
block, which grows its buffers. The benchmark now warms every builder, and the series was repeated.

## What remains

At 33 ns a hash, three roots of 19 hashes cost 1.9 µs per transfer in small blocks, against about 6 µs measured for
Seal and VerifyBlock together on the loaded machine. Full blocks share more of their paths and cost about half as
much.
