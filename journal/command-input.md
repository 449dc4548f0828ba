# Input that was silently misread

## Problem

Four kinds of input gave a wrong result and exit status 0: a row with an unquoted `1,230`, a column such as `held`, a flag set
to its zero value, and `--until` for a day that had not ended.

## Imported columns

| Option | Result |
| --- | --- |
| Refuse every unknown column | Safe, but real exports have names, e-mail addresses and notes, and the manual promises that they load |
| Refuse `held`, `status` and `currency` by name | Refuses a correct file whose `held` is all 0, as `pollard export` writes it |
| **Check the values of those columns, and print the names of the others** | Chosen. The list cannot be complete, so the printed names are the second line of defence |

`blocked` is not imported as `frozen`, because it is an amount in some systems. `state` is not on the list, because it is usually part
of an address. `u1,0,1,230` under `reference,shard,balance,note` has the right number of fields and cannot be told from a note of
`230`; only `--expect-supply` finds it.

## Zero values

Per-command checks had covered 2 flags of more than 20, and none of the text flags, where `--genesis "$UNSET"` created a ledger of test
accounts. One hook now refuses every empty text flag unless it opts out. Numbers opt in, because 0 is a real value for
`--height`, `--shard` and `--seed`.

A capture's `amount` cannot become `optional`: the generated Go field would become a pointer, which breaks callers and adds an
allocation to every transfer. Binary protobuf does not send a 0, so there it stays "the whole hold", as does `NewCapture(hold, 0)`.
JSON does show the difference, so the codec refuses a written 0. It parses a second time only if the batch has such a capture.

The schema and the SDK of 73e1cfb both say "0 for all", so refusing it would stop correct programs from capturing. The SDK instead has
`NewPartialCapture`, which turns 0 into a void, and `NewFullCapture`; `NewCapture` is deprecated, so linters report its callers. A second, `optional` amount field for
generated clients was rejected: an earlier node ignores an unknown field, and would pay the whole hold for *every* such capture.

## `--until`

Requiring `FindHeight`'s `final` was the first idea. It needs a later block, and an idle ledger orders none, so yesterday's export
would fail all weekend. A read token cannot force a block. Without a later block the command therefore trusted the clocks after a margin
of 5 s. Since an idle chain [records its time](ledger-time.md#restarts), the command does require `final`.

## Control characters

Escaping only when the output is a terminal misses `pollard statement > file; cat file`. Escaping in each command misses the next
command. One writer under all commands does it, with `\uXXXX`, which is also valid inside a JSON string and covers the C1
controls that `encoding/json` passes through.
