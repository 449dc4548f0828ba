# Codes, external IDs and longer references

## Problem

A transfer had only a reference of 128 bytes, which is 42 Thai characters. Callers used it both as text for people and as the key of an order, and a search by that key missed the order's refunds.
A reference could contain a NUL, which PostgreSQL refuses, so one payer could stop a payee's import. A split with a fee of 0 was refused, so every caller had to filter its credits.

## Inheritance

The code and the external ID are [tagged fields](state-layout.md), which cost nothing while they are absent. An inherited value is a resolved field and no part of the request, so a resend still matches.

| Value | Comes from | Is checked by |
| --- | --- | --- |
| A capture's code | The hold's record | The prover |
| A capture's external ID | The ID index. The hold's record has a digest of 8 bytes, as for the reference, since 128 bytes would multiply its size | The prover |
| A refund's external ID | The ID index, with the refund totals. The state has nothing of a finished payment | The audit |

A void inherits nothing. External IDs and references share the index's search terms, so the index has no new kind of file.

## NUL and a fee of 0

A gateway cannot refuse a NUL: the request may be the resend of a payment that ran before the upgrade, and its caller would take the refusal to mean that nothing was paid. So the leader refuses it, after the lookup of duplicates.

The gateway drops a credit of 0, so no block has one. It refuses a request whose credits are all 0, because a capture without credits [pays the whole hold](clients-empty-credits-capture-all.md).
It drops credits only from cluster version 5 on. Before that, an old and a new node would answer one request differently.

## Sizes that assumed 128 bytes

Text can now be five times as long, and each limit that counted elements had to count bytes.

| Limit | Now |
| --- | --- |
| A block in the feed, within gRPC's 4 MiB | An operation's event weight grows by 1 for each 256 bytes of text above 128. Before a capture or a refund runs, the leader assumes the longest text that it could inherit |
| A page of a statement or of holds | Ends at 2.5 MiB of text |
| A request that the SDK merges from several calls | Long text counts like credits |
| `block.MaxOperationBytes` | 3,072 |

An account's reference stays at 128 bytes.

## Cost of a plain transfer

Nanoseconds before and with the change, measured as for [assets](assets.md#cost-of-a-plain-transfer).

| Accounts, transfers in a block | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 625,000, 300 | 5,499 to 5,445 | 5,702 to 5,681 | 5,340 to 5,337 |
| 625,000, 1,500 | 4,409 to 4,436 | 4,304 to 4,324 | 3,884 to 3,973 |
| 6,250,000, 8,192 | 4,682 to 4,455 | 4,536 to 4,777 | 4,470 to 4,568 |

The first two rows are between 1.0% faster and 2.3% slower. The last goes from 4.8% faster to 5.3% slower, with a mean of 0.9% slower, so it cannot resolve 3%. There, execution alone took 470 to 700 ns from run to run.
