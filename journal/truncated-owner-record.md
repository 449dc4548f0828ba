# A truncated owner.json kept a process from starting

Found by [an outside check](outside-check.md), and left then. A few flipped bytes were repaired, but an empty, truncated or zeroed file names no owner, so the
process refused its directory until an operator emptied it.

Claiming such a directory would be wrong: it may be another process's, or hold the formats of a later release. The record now has a copy,
`.owner-copy.json`, which repairs a record that is not JSON. The name is hidden, so earlier releases ignore it and a directory with nothing else counts as empty.
Damage to both files is still refused, as is damage before this release first opens the directory.

The cost is one small file. `TestTruncatedOrZeroedRecordIsRepairedForTheOwnerOnly` failed before.
