# The PostgreSQL sink shows an unknown account above 2^63 − 1 as negative (open)

**Found by** a review of the sinks. If the sink copies rejections, a rejected payment to account 2^64 − 1 has `to_account` −1. Accounts are below 2^53, so no final event and no sum is affected.

**Cause.** The account columns are `bigint`, and the sink keeps all 64 bits.

**It stays open,** because no `bigint` can hold the value. These options were argued, not measured.

| Option | Why not |
| --- | --- |
| `numeric(20)` in every table | It rewrites the operator's table and its indexes under an exclusive lock, and fails if a view uses the column |
| `numeric(20)` in new tables only | Existing tables stay wrong. The sink and `pollard_entries` would need two schemas, and every row would pay for it in the costliest indexes |
| A further column for the exact value | It changes existing tables too, which the sink's role need not own |
| Null | It loses the account, which today is the negative value plus 2^64, and reads as an event without a payee |
| Refuse such an account in the API | It turns a documented rejection into a refusal, and stored events keep it |

**Test.** `TestKnownBugUnknownAccountIsNotNegative` is its expected failure.
