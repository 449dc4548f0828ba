# One stalled shard withheld every receipt of a sign-up batch

**Found by** an independent test of a wallet backend.

**Symptom.** With one of two shards stalled, none of 18 creations in a call was final by its deadline, not even a plain one on the healthy shard.

**Cause.** `CreateAccounts` waited for all reservations, with the whole deadline, before it submitted any creation.

**Fix.** Plain creations are submitted at once. Unique ones proceed in one group for each reservation's shard, and then for each account's
shard, under one deadline. A creation thus waits only for its own two shards.

**Cost.** More and smaller forwards: up to one for each pair of shards. The unique accounts of one call no longer get their IDs in request order.

**Test.** `TestStalledShardWithholdsOnlyItsOwnCreations`.
