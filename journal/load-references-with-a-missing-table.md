# `load-references` made one reference name two accounts

**Found by** an independent test of the import, which deleted `balances/references` on one node and then followed that node's error message.

**Cause.** A node with the table found each reference taken, and recorded nothing. The command then set the marker that tells every node without a table
that all references are on the chain. The design had assumed that all nodes have the table, or none.

**Fix.** `LoadReferences` records each reference that the chain lacks, whatever the node's table has, unless that gives it to another account. A node with the table
also fails the call if the chain contradicts it. The error message now first advises to copy the file.

**Rejected.** Treating a missing table as damage if the import has written one. The genesis does not say so, and a restore rewrites its cluster version.

**Cost.** On a ledger with the table, a first `load-references` of the imported file now takes one operation per reference, and needs a writable cluster.

**Test.** `TestLoadThroughANodeWithTheTableServesANodeWithoutIt`.
