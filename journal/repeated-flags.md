# A second --to or --amount silently replaced the first

Found by a review of [the input rules](input-syntax.md), which had kept "the last value counts" for scripts that override their defaults. For a payment that is
a guess about money: `--to 2 --to 3` paid account 3 alone.

The flags that describe an operation now refuse a second, different value. `--credit` is a list, and all other flags keep the last value.
A script that overrides such a flag must now pass it once. `TestOperationRefusesTwoValuesOfOneFlag` shows it.
