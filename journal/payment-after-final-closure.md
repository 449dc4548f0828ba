# A payment sent after a closure's final receipt could arrive

**Found by** a review of the documented limits. It was not reproduced on a cluster.

**Cause.** The payer's leader refuses a closed payee from its own view of the chain. `CloseAccounts` waited one second for every leader to
see the closure, and then answered final in any case. A leader that was further behind would still pay the account.

**Fix.** A leader whose view is over 10 s stale confirms it with the orderers before it executes. The call waits until all leaders have confirmed the closure, or for
11 s. At an earlier deadline it answers `STATUS_UNKNOWN`, and a resend to that node continues the wait.

**Failed attempt.** The first fix required every confirmation. An independent review showed that one stopped shard then blocked all closures.
A refusal by the stale leader failed `TestSlowClusterRefusesNothingDuringAShortOrderingOutage`.

**Rejected.** Confirming the height for each payment would add a round trip to the orderers to all of them.

**Cost.** While any shard has no leader, a closure's final receipt takes 11 s. [Reads](read-shows-unconfirmed-closure.md) got the same wait later.

**Tests.** `TestStaleLeaderExecutesOnlyAfterAConfirmation`, `TestClosureIsFinalOnlyOnceEveryLeaderHasSeenIt`.
