# `backup` succeeded although no node gave it the imported references

**Found by** a review of [the fix that asks other nodes for the table](operator-backup-omits-imported-references.md).

**How it showed.** If only nodes without `balances/references` answered, the command warned on standard error and exited 0. A cluster that was restored from that backup refused unique references.

**Wrong guess.** A failure seemed to need a way to tell a lost table from an import before format 3, and the genesis has none: a restore replaces its configuration. But the first block has a
configuration too, and `active_version` came with the table, in format 3.

**Fix.** After it has copied and verified everything, the command exits 1 if the backup has no table, the first block has a cluster version, and no load is complete. A node without the table answers
`FindAccounts` only after a complete load, also on 1a356d4, so no new call is needed. `archive` is unchanged, since it deletes no table.

**Option not taken.** A node without the table could fail `ReadImportedReferences`. The origin is written first, so no block would be copied, also by earlier releases' commands.

**Cost.** A cluster in which every node has lost the table gets exit code 1 from each `backup` until `account load-references`, although its blocks are copied. By the code, so does an import from
before format 3 whose first block followed `finish-upgrade`. Other imports from before format 3 keep the warning and exit code 0.

**Height 0.** An independent test of backup locations found that the command still exited 0 before the first block, and that it advised a load after a complete one.
Now height 0 requires the table, also for an import from before format 3. A first attempt read the version from the genesis, but the API omits its configuration, and `GetStatus`
reports no version below 3. After a complete load the command prints no warning. For an import from before format 3, that check takes at most 5 s, and its failure only keeps the warning.

**Tests.** `TestBackupAtHeight0FailsWithoutTheTable`, `TestBackupFailsWithoutTheTableOfAnUnreachableNode`. On real processes, `TestImportedLedgerWithLeastPrivilege` before and after a load, and `TestReleaseFixtureDataOpensWhole` for the earlier imports.
