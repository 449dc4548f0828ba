# Orderers that started during a read outage stayed empty

**Found by** the work on [chain damage](ordering-chain-damage-empties-orderers.md), in the simulator. An orderer that cannot read its log moves its data to `damaged`.
If all did so in one outage, no peer had a chain to copy, and no restart helped, although every file was intact.

**Fix.** The file `unreadable` records that the cause was `EIO`, until a replacement stores an entry or a vote. A start moves `damaged` back if that log loads and its replacement has no entry and no vote. The log
first takes the replacement's term, which may be a fence. Exiting on `EIO` instead would turn one bad sector into a crash loop.

A first attempt dropped the record at the next reset. The test, which starts twice during the outage, failed: the empty replacement was unreadable too.

**Tests.** `TestOrderersThatAllStartDuringReadErrorsResume` and `TestOnlyTheNewestUnreadableDataIsReinstated`. No real disk was tried.

**Cost.** Such a start opens both logs once more.

**Without a restart.** That fix ran only at a start, so the cluster stayed down after the errors ended. An empty orderer without a leader now opens the log in `damaged`
read-only every 2 s, and reopens its data once that succeeds (`TestOrderersThatAllStartDuringReadErrorsResumeWithoutARestart`). With a leader it takes a snapshot as before,
so a bad sector does not bring the same data back. Each attempt starts a new recovery, which can itself take 2 s. The interval therefore doubles
after each one, up to 128 s: the log may be readable while another file is not.

**What remains.** The data stays in `damaged`
if the replacement has voted, or after a crash before the record.
