# `backup --repair` stopped at a chunk with a bad sector

**Found by** an independent test of the operator's tools: every read of one chunk returned EIO, and the repair exited 1 although the nodes had its blocks.

**Cause.** A failed read never counts as damage, so that an outage records no loss. That also ruled out the repairs that lose nothing.

**Fix.** After an I/O error of a chunk or a page, the repair takes the blocks from other chunks or the nodes, and refuses only to record a loss. The new chunk gets another name, since the old file may be
impossible to replace, or readable again later. Counting EIO as damage was rejected: a failing mount would then mark intact history as lost.

**What stays.** An I/O error of a snapshot's object still ends the repair, and names the file. After its removal the repair derives it again.

**Test.** `TestRepairReplacesAnUnreadableChunkButRecordsNoLoss`.
