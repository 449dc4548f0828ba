# JSON from tables

## Problem

Only `CreateTransfersRequest` and plain receipts had a fast JSON path, written by hand for each field
([api-hot-path.md](api-hot-path.md)). A balance read took protojson both ways, and its response alone cost 5.5 µs, a fifth of the
30 µs that a whole call may take. Writing the same code for lookups, accounts and statements would have meant that each new
field needs code in a second codec.

## Options

Nanoseconds for one payment, on 4 shared EPYC cores, one run each. The general libraries ran on plain mirror structs with
`,string` tags, since none knows the protobuf mapping.

| Codec | Request | Response | Accepts `"from": 1` and `"from": "1"` | Refuses a duplicate `amount` |
| --- | --- | --- | --- | --- |
| protojson | 3,599 | 4,973 | yes | yes |
| encoding/json | 2,152 | 473 | no | no |
| go-json-experiment (JSON v2) | 958 | 953 | no | yes |
| goccy/go-json 0.12.0 | 383 | 229 | no | no |
| bytedance/sonic 1.15.5 | 384 | 277 | no | no |
| **Tables from the descriptors** | **403** | **156** | yes | yes |

The two fast libraries are no faster than the tables. They would also need a mirror struct and a conversion for each message,
which is the second codec again, and they pay the last of two amounts.

## Decision

On its first use, each message gets a table with the offset and the two functions of each field. All messages of the API gain:
a balance response takes 172 ns instead of 5,503. As before, the fast path reports no error. It hands what it does not recognize to
protojson, first the nested message and then the whole request.

- The tables address fields with `unsafe`. Every offset comes from `reflect`, and every type from the descriptor of the same struct.
- `TestEveryMessageMatchesProtojson` fills every message of the API at random, and compares the bytes with protojson's. A new field
  is covered without a change. `TestMessagesOfSmallCallsHaveTables` fails if one has a kind that would fall back.
- **The cost:** in a batch of 1,024, the gateway needs 706 to 796 ns a transfer, against 532 to 628 with the handwritten code, in five alternating
  runs. No element or ID shares an allocation any more. That is about 1% of a transfer's whole cost, and a cluster did not show it.
- Searching strings eight bytes at a time gained nothing (686 to 776 ns): they are too short.
