# An absent value is not a zero, and a failed read is not a fact

Tests of 34da23f as a user found five wrong answers of one kind: the system lacked a value, and used a default that meant
something else. Each has a test that fails against that release's binary.

## A capture without an amount

A hold of 500 was captured with amount 0 through a generated Connect client in JSON mode, and 500 was paid.

An [earlier fix](clients-empty-credits-capture-all.md) had required `wholeHold` in binary protobuf, which cannot transmit a zero.
For JSON it decoded the request a second time, to tell a written `0` from an omitted field. **The wrong guess was that JSON
shows what the caller meant.** ProtoJSON omits zeros too, so only hand-written JSON was protected, and every test used that.

| Option | Result |
| --- | --- |
| Make `amount` an `optional` field | Clients generated from the released schema still omit the zero |
| Tell generated clients by their headers | A guess, which a proxy can change |
| Require `wholeHold` from `finish-upgrade` on | Wrong payments continue until then, although no other process has to agree |
| **Require it at once, in every encoding** | Chosen. The second decoding goes (41 lines), and a request means the same in each encoding |

It breaks hand-written JSON that omits the amount, and the released SDK's JSON protocol, which removed `wholeHold` for the sake of
older nodes. Both get a refusal that names the field, and a resend of an ID that has ended still gets its outcome. The reason is
`amount_missing` and not `invalid`, since a node of 34da23f may have paid an earlier attempt.

We then read every request field of the API for an absence that means more than its zero:

| Field | Absent means | Verdict |
| --- | --- | --- |
| A split's or capture's `amount` beside `credits` | Their sum | Safe: the credits state every amount |
| The limits of `SetAccountLimits`; `height`, `minHeight`, `generation`; the feed's `fromHeight`; evidence's `to`; a creation's `shard`; `expiresAt` | No change, or a default | Safe: each has presence, so a 0 is transmitted |
| A page's `limit`, a stream's `timeoutMs` | A default | Safe: it moves no money and hides nothing |
| A token's `payers` and `rateLimit`; the feed's `accounts` and `shards`; the `shards` of a prover or a leader zone | All, or no limit | Left as it is. Written and omitted empty lists mean the same, as documented, and a token cannot exceed its creator's payers. A program that computes an empty `payers` list still gets a wider token than it meant, and changing that would break every documented `CreateToken` call |

## A statement's opening balance

The opening balance is computed as the closing balance less the entries. With `fromHeight` above the last height plus one, there
are no entries, so the balance at the last height was reported as the balance before `fromHeight`. The API now refuses that.
Exactly one above stays valid: that answer is right, and `statement --since --until` sends it for a period without a block.

`--since` had the same fault in time. It accepted a height that was not final, while `--until` waited for one. Both now use one
function. A list from a future time stays an empty list, which is true, but it has no balances.

## A batch that was never sent

The SDK limited a batch to 16,384 credits, a thirty-second of the API's limit, so that merged calls would fit into one message. It
reported a larger batch through the path for timeouts, so each receipt said "unknown, resend".

A batch with over 8,192 credits now joins no other call's message, and its exact size is checked against the API's 4 MiB. Smaller
batches skip that encoding. An oversized one is refused as `batch_too_large`. `invalid` would have been wrong: it tells the caller
that every earlier attempt was refused too, and the same IDs may have been paid in a smaller batch.

## Exit codes

`watch --count` exited 0 when interrupted, and `receipt` exited 0 for an unknown outcome, or with `--wait` for a dropped one. We read
each command's handling of an interruption. The others return the context's error, except those that run until they are
interrupted. A plain `receipt` that finds nothing still exits 0, since "not found" is its result.

## The live page

The page stopped following a payment once its credits were consumed, drew nothing for a path that it could not read, and showed a
hold's amount beside "captured". It now keeps what it has read in one record, and has a text for each part that is missing. The
captured amount comes from the payer's statement, so no API changed. A refundable payment costs one lookup a second while it is on
the screen, as an open hold already did.
