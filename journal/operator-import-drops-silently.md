# An import dropped a frozen status and whole accounts

**Found by** an independent test of the operator's tools. The split balance came from this journal's own notes on command input.

**Symptom.** `pollard init --genesis` exited 0 after ignoring `wallet_status=frozen` and five similar columns. A file that had been
sorted together with its header lost every account above the header: 1 account and a supply of 100, for 3 and 1,000. `u1,0,1,230`
under `reference,shard,balance,note` opened with a balance of 1. A genesis is permanent.

**Causes.**

- The words that make a longer column name suspect were a second list beside the table of unsupported columns, and it lacked six of them.
- Every row above the header counted as a title.
- A split balance was noticed only beside a row with fewer fields.

**Fix.**

- The words come from the table itself. The report's suggestion alone would have left a hole: a longer name was excused whenever the
  file had the plain column, so `state=Texas` excused `wallet_state=frozen`, and `frozen=no` excused `closed_at`. Now only a name that
  starts with another column of the file, such as `frozen_reason`, is a comment. My first version of that rule excused the whole
  name, and so accepted `status_frozen` beside `status`, which the release had refused. An independent test of the fix found it.
- A row above the header is refused if it has every required column and a number in the numeric one. The report suggested comparing
  field counts, which misses rows that omit their empty last fields. `load-references` and `bench --trace` share the reader.
- A balance that may continue in the next field needs `--expect-supply`, unless some row ends with an empty field or has a balance of
  1,000 or more in one field. Either shows how the file was written, and a real ledger nearly always has the second.

**Cost.** A harmless `billing_state` must now be renamed or deleted, as the manual already said. A column whose name has none of the
known words is still ignored with a printed note, and a file that mixes grouped and ungrouped balances in rows of one width still
needs `--expect-supply` to be caught.

**Tests.** `TestInvalidFileNamesItsLineAndCreatesNothing` has 13 new cases; `TestThreeDigitColumnAfterBalanceIsAcceptedIfUnambiguous`.
