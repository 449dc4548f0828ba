# Expired things paid for 15 minutes after a long stop

**Found by** a review of the documented limits. After a stop of over an hour, a restore, or a suspend of all orderers, expired transfers, holds and tokens
were valid, and daily limits used the old day.

**Cause.** Such a stop looks like [wrong clocks](ledger-time.md), so ledger time resumes where it stopped. Everything then trusted that time, although no
monotonic clock vouched for it.

**Fix.** Ledger time is unconfirmed from a start without a running peer, or from a suspend that `CLOCK_BOOTTIME` shows, until the wall clocks of a majority
agree with it. A pending forward step meanwhile is a *lag*. Heartbeats carry it, and restarted orderers take it from any orderer or node. Leaders and
gateways refuse temporarily what would end differently under the two times. Execution is unchanged.

| Option, considered but not built | Why not |
| --- | --- |
| Treat every forward step as a lag | A wrong time source would stop every expiring token, although running clocks prove it wrong |
| Record the lag on the chain, like a lead | A node could act on the first heartbeat's time before the record arrived |

**Cost.** For 15 minutes after a long stop, such operations get `unavailable` instead of an outcome. The new fields are sent from cluster version 4 on.

**What remains.** Blocks of those minutes are still dated before the stop's end, and their debits count for that day. A suspend that the kernel does not see
needed [the first option](ordering-unnoticed-freeze.md) after all. No real suspend was tested.

**Tests.** `TestNothingThatExpiredDuringALongStopPays`, `TestHoldThatMayHaveExpiredDuringAStopCausesNoRejection`,
`TestTokenThatMayHaveExpiredDuringAStopIsUnavailable`, and `internal/ordering/ledgertime/lag_test.go`.
