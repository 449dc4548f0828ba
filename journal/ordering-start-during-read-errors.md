# Orderers that started during a read outage stayed empty

**Found by** the work on [chain damage](ordering-chain-damage-empties-orderers.md), in the simulator. An orderer that cannot read its log moves its data to `damaged`.
If all did so in one outage, no peer had a chain to copy, and no restart helped, although every file was intact.

**Fix.** The file `unreadable` records that the cause was `EIO`, until a replacement stores an entry or a vote. A start moves `damaged` back if that log loads and its replacement has no entry and no vote. The log
first takes the replacement's term, which may be a fence. Exiting on `EIO` instead would turn one bad sector into a crash loop.

A first attempt dropped the record at the next reset. The test, which starts twice during the outage, failed: the empty replacement was unreadable too.

**Tests.** `TestOrderersThatAllStartDuringReadErrorsResume` and `TestOnlyTheNewestUnreadableDataIsReinstated`. No real disk was tried.

**Cost.** Such a start opens both logs once more.

**What remains.** The orderers need that restart: `TestOrderersThatAllStartDuringReadErrorsResumeWithoutARestart` is an expected failure. The data also stays in `damaged`
if the replacement has voted, or after a crash before the record.
