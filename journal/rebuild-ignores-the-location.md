# A rebuild read only expired blocks from the history location

**Found by** an independent test of the shards. A rebuild stayed at a block that no log had intact, although the location had it. After `archive` and `set-history` on that archive, it stayed at block 0.

**Cause.** The rebuild reused the catch-up over expired blocks, which needs a snapshot and a tip below the cold height.

**Fix.** A rebuild has each block's entry from the orderers, so it reads the body by height and compares its hash. It does so at once for an archived block, and otherwise once its own log has failed to supply it.

**Failed attempt.** The node's reader knows only the manifest that was last read back, which may be 10 minutes old. That repaired the archived case alone. The read now falls back to the newest manifest.

**Cost.** A rebuild that waits for a block that the location lacks too keeps polling the location. Blocks are read one at a time; a large archive was not measured.

**Test.** `TestRebuildReadsAnUnexpiredBlockFromTheLocation`. The archived case was run only with the finder's script: a payment was final 4 s after the restart.
