# `set-history --local-retention` could undo a move of the location

**Found by** an independent test of the operator's tools, with one node cut off from its peers.

**Cause.** The command filled its omitted flags from `GetStatus`, which a node answers from its own view, and then sent both settings to a healthy node.

**Fix.** The command sends only its flags. The node keeps an omitted setting inside its compare-and-swap, and returns the result.

**Rejected.** A linearizable read in the command. Two concurrent commands would still have undone each other, and `GetBackupSettings` needs another scope.

**Elsewhere.** The other commands that call `GetStatus` only wait, print or find a height.

**A regression of the fix.** A node of the previous release needs both settings, so the documented command failed during an upgrade. A line in the changelog had seemed enough,
until an independent test ran it. The command now omits settings only from cluster version 4 on.

**Tests.** `TestOmittedHistorySettingKeepsItsValue`, `TestOmittedHistorySettingsAreSentOnlyBeforeVersion4`.
