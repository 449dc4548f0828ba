# A lost account's kept debit paid again from its new account

**Found by** a test of the manual on a real cluster. The runbook says to resend every operation with its original ID and the new accounts. A key includes the payer, so the kept debit of a lost account was new, and paid again. Only a sentence forbade it.

**Fix.** From format 6 on, a substitute marks the debits of accounts that the lost blocks created, and the ID index lists them under a second key without a payer. A shard that has lost blocks looks there too.
It refuses a request as `conflict` if the ID, the kind, the payee and the amount match and the payer is newer. An equal ID alone is not enough, since callers may use one ID for several payers.

| Rejected option | Why |
| --- | --- |
| Look the ID up under each lost account | One probe for each lost account and operation |
| Load the IDs when a leader starts | The substitutes become cold, so a failover would need the history location |

**What remains.** The check needs the new account on the same shard, as the runbook says. A lost rejection, cancellation or void leaves no trace on any shard, so only the operator's records can keep its ID from paying.

**Cost.** A shard that has ever lost blocks probes the index's memory twice for each operation, which was not measured. Other shards test an empty list once for each slice.
**Tests:** `TestLostBlocksRunbookRestoresEveryBalance`, `TestOnlyTheSamePaymentFromANewerAccountRepeatsALostPayersDebit`.
