# A missing file that stopped the node

**Found by** an independent test of the shards. An index table was deleted under a running node. The next merge read the mapped table and
replaced it, and the node then exited with `remove ...: no such file or directory`.

**Cause.** The removal of obsolete tables, snapshots and log segments passed on every error, and any error but damage stops the process.

**Fix.** A file that is already gone counts as removed. It costs nothing.

**Test.** `TestMergeReplacesATableWhoseFileIsMissing`. Its first version passed without the fix, because the simulated disk reports no
error for such a removal.
